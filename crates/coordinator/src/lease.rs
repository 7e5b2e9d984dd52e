//! Leader election among coordinators: the active coordinator holds a lease by regularly rewriting a key in the
//! registry.
//!
//! A standby takes over when it has seen the key unchanged for a while, by its own monotonic clock, so no two clocks
//! are ever compared. The lease only avoids contention. Safety rests on the compare-and-swap of the map.
//!
//! A slow registry does not move the lease. Its holder sends the next renewal as soon as the last has been answered, so a
//! standby's write queues behind that and fails. A standby also waits longer by what its own calls take.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use gridvault_platform::{Registry, RegistryError, Revision};
use tokio::time::{Instant, sleep, sleep_until};

use crate::store::with_timeout;

const KEY: &str = "lease";
const RENEW_EVERY: Duration = Duration::from_millis(300);
const LOOK_EVERY: Duration = Duration::from_millis(150);
const EXPIRES_AFTER: Duration = Duration::from_millis(1300);
/// An active coordinator steps down after it has been unable to renew the lease for this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(8);
/// A coordinator that cannot reach most nodes, or peers that all others reach, leaves the lease unrenewed during these
/// beats of every ten, so that a better connected one can take over.
const OFFERED: std::ops::Range<f64> = 1.0..4.0;
const OFFER_EVERY: f64 = 10.0;
const BEAT: Duration = Duration::from_secs(1);
/// A coordinator whose offer was taken waits this much longer than the others. They all look at fixed intervals, so two
/// could otherwise win every race, and a third would never get its turn.
const DEFERS_BY: Duration = LOOK_EVERY.saturating_mul(2);

/// What the active coordinator tells the keeper of its lease.
#[derive(Default)]
pub struct Tenure {
    /// It cannot reach enough nodes to be useful, or they cannot reach it.
    pub blind: AtomicBool,
    /// It has given out a ticket while blind. Only it can honour that, and in an outage the command takes longer than
    /// blind coordinators leave each other. So it leaves out its first offer, but no other.
    pub owes_a_command: AtomicBool,
}

pub struct Lease {
    registry: Arc<dyn Registry>,
    /// The coordinator's name, then eight bytes that tell this process from others of that name.
    signature: Bytes,
    just_started: bool,
    /// Whether it was blind when it last lost the lease.
    has_given_way: bool,
    /// The revision that this coordinator's last write gave the lease, unless a write has failed since.
    signed: Option<Revision>,
    /// How long the registry took for its latest answers.
    round_trips: [Duration; 8],
}

impl Lease {
    pub fn new(registry: Arc<dyn Registry>, name: &str, incarnation: u64) -> Self {
        let signature = [name.as_bytes(), &incarnation.to_le_bytes()].concat().into();
        Self {
            registry,
            signature,
            just_started: true,
            has_given_way: false,
            signed: None,
            round_trips: Default::default(),
        }
    }

    /// Returns with the lease. `answered` is set once the registry has been read.
    pub async fn acquire(&mut self, answered: &AtomicBool, complain: impl Fn(&RegistryError)) {
        let mut seen: Option<(Revision, Instant)> = None;
        let expires_after = EXPIRES_AFTER + DEFERS_BY * u32::from(self.has_given_way);
        loop {
            if let Ok(lease) = self.read().await.inspect_err(&complain) {
                answered.store(true, Ordering::Relaxed);
                let free = lease.as_ref().is_none_or(|(revision, holder)| {
                    let since = seen.filter(|(seen, _)| seen == revision).map_or_else(Instant::now, |(_, at)| at);
                    seen = Some((*revision, since));
                    let predecessor = self.just_started && name(holder) == name(&self.signature);
                    predecessor || *holder == self.signature || since.elapsed() >= self.padded(expires_after)
                });
                self.just_started = false;
                if free && self.sign(lease.map(|(revision, _)| revision), &complain).await {
                    return;
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Renews the lease, and returns when it is lost.
    pub async fn keep(&mut self, tenure: &Tenure, complain: impl Fn(&RegistryError)) {
        let Tenure { blind, owes_a_command } = tenure;
        blind.store(false, Ordering::Relaxed);
        let (mut renewed, mut began, mut blind_beats) = (Instant::now(), Instant::now(), 0.0);
        while renewed.elapsed() < GIVE_UP_AFTER {
            sleep_until(began + RENEW_EVERY).await;
            blind_beats += std::mem::replace(&mut began, Instant::now()).elapsed().div_duration_f64(self.padded(BEAT));
            if !blind.load(Ordering::Relaxed) {
                blind_beats = 0.0;
                owes_a_command.store(false, Ordering::Relaxed);
            }
            let is_put_off = blind_beats < OFFER_EVERY && owes_a_command.load(Ordering::Relaxed);
            let offered = OFFERED.contains(&(blind_beats % OFFER_EVERY)) && !is_put_off;
            if !offered && self.signed.is_some() && self.sign(self.signed, &complain).await {
                renewed = Instant::now();
                continue;
            }
            let Ok(lease) = self.read().await.inspect_err(&complain) else { continue };
            if lease.as_ref().is_some_and(|(_, holder)| *holder != self.signature) {
                self.has_given_way = blind.load(Ordering::Relaxed);
                return;
            }
            if offered || self.sign(lease.map(|(revision, _)| revision), &complain).await {
                renewed = Instant::now();
            }
        }
    }

    /// A time, and what a slow registry adds to it. Its members may also be some writes apart in what they have applied.
    fn padded(&self, time: Duration) -> Duration {
        time + 2 * self.round_trips.into_iter().max().unwrap_or_default()
    }

    async fn read(&mut self) -> Result<Option<(Revision, Bytes)>, RegistryError> {
        timed(self.registry.get(KEY), &mut self.round_trips).await
    }

    /// Whether the lease has been written. A full etcd answers reads, so only this call's error shows what is wrong.
    async fn sign(&mut self, expected: Option<Revision>, complain: impl Fn(&RegistryError)) -> bool {
        let swapped = timed(self.registry.swap(KEY, expected, self.signature.clone()), &mut self.round_trips).await;
        self.signed = swapped.inspect_err(complain).ok().flatten();
        self.signed.is_some()
    }
}

async fn timed<T>(
    call: impl Future<Output = Result<T, RegistryError>>,
    round_trips: &mut [Duration],
) -> Result<T, RegistryError> {
    let began = Instant::now();
    let answer = with_timeout(call).await?;
    round_trips.rotate_right(1);
    round_trips[0] = began.elapsed();
    Ok(answer)
}

fn name(signature: &[u8]) -> &[u8] {
    &signature[..signature.len().saturating_sub(8)]
}
