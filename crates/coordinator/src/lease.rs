//! Leader election among coordinators: the active coordinator holds a lease by regularly rewriting a key in the
//! registry.
//!
//! A standby takes over when it has seen the key unchanged for a while, by its own monotonic clock, so no two clocks
//! are ever compared. The lease only avoids contention. Safety rests on the compare-and-swap of the map.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use gridvault_platform::{Registry, RegistryError, Revision};
use tokio::time::{Instant, sleep};

use crate::store::with_timeout;

const KEY: &str = "lease";
const RENEW_EVERY: Duration = Duration::from_millis(300);
const LOOK_EVERY: Duration = Duration::from_millis(150);
const EXPIRES_AFTER: Duration = Duration::from_millis(1300);
/// An active coordinator steps down after it has been unable to renew the lease for this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(8);
/// A coordinator that cannot reach most nodes, or peers that all others reach, leaves the lease unrenewed during these
/// seconds of every ten, so that a better connected one can take over.
const OFFERED: std::ops::Range<u64> = 1..4;
const OFFER_EVERY: u64 = 10;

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
}

impl Lease {
    pub fn new(registry: Arc<dyn Registry>, name: &str, incarnation: u64) -> Self {
        Self { registry, signature: [name.as_bytes(), &incarnation.to_le_bytes()].concat().into(), just_started: true }
    }

    /// Returns with the lease. `answered` is set once the registry has been read.
    pub async fn acquire(&mut self, answered: &AtomicBool, complain: impl Fn(&RegistryError)) {
        let mut seen: Option<(Revision, Instant)> = None;
        loop {
            if let Ok(lease) = with_timeout(self.registry.get(KEY)).await.inspect_err(&complain) {
                answered.store(true, Ordering::Relaxed);
                let free = lease.as_ref().is_none_or(|(revision, holder)| {
                    let since = seen.filter(|(seen, _)| seen == revision).map_or_else(Instant::now, |(_, at)| at);
                    seen = Some((*revision, since));
                    let predecessor = self.just_started && name(holder) == name(&self.signature);
                    predecessor || *holder == self.signature || since.elapsed() >= EXPIRES_AFTER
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
    pub async fn keep(&self, tenure: &Tenure, complain: impl Fn(&RegistryError)) {
        let Tenure { blind, owes_a_command } = tenure;
        blind.store(false, Ordering::Relaxed);
        let (mut renewed, mut sighted) = (Instant::now(), Instant::now());
        while renewed.elapsed() < GIVE_UP_AFTER {
            sleep(RENEW_EVERY).await;
            if !blind.load(Ordering::Relaxed) {
                sighted = Instant::now();
                owes_a_command.store(false, Ordering::Relaxed);
            }
            let Ok(lease) = with_timeout(self.registry.get(KEY)).await.inspect_err(&complain) else { continue };
            if lease.as_ref().is_some_and(|(_, holder)| *holder != self.signature) {
                return;
            }
            let blind_for = sighted.elapsed().as_secs();
            let is_put_off = blind_for < OFFER_EVERY && owes_a_command.load(Ordering::Relaxed);
            let offered = OFFERED.contains(&(blind_for % OFFER_EVERY)) && !is_put_off;
            if offered || self.sign(lease.map(|(revision, _)| revision), &complain).await {
                renewed = Instant::now();
            }
        }
    }

    /// Whether the lease has been written. A full etcd answers reads, so only this call's error shows what is wrong.
    async fn sign(&self, expected: Option<Revision>, complain: impl Fn(&RegistryError)) -> bool {
        let swapped = with_timeout(self.registry.swap(KEY, expected, self.signature.clone())).await;
        matches!(swapped.inspect_err(complain), Ok(Some(_)))
    }
}

fn name(signature: &[u8]) -> &[u8] {
    &signature[..signature.len().saturating_sub(8)]
}
