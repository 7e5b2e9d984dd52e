//! Sizes the calls that carry blocks, so that each takes a few seconds on any link.
//!
//! No timeout depends on that, since a call is timed by its silence. But a broken connection loses all that is in
//! flight, small calls wait behind it, and it takes up the token's memory at the gateway. As in TCP's slow start, the
//! first calls are small. Only the link makes calls smaller: a grid that is busy is better off with large ones.
//!
//! A small write costs twelve disks as many syncs as a large one. So a backup's first write goes whole, *on trial*, and is
//! called off after about a second if the link shows itself too slow for it.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use gridvault_api::{self as api, Gateway, LinkCounts, MAX_WRITE_BYTES};
use tokio::time::{Instant, sleep};

use crate::Client;

/// How many calls a backup has in flight while they are limited. A restore always has about as many.
pub(crate) const CALLS_AT_ONCE: usize = 3;
const CALL_TIME: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(500);
const FIRST_BYTES: usize = 256 << 10;
const FEWEST_BYTES: usize = 16 << 10;
/// The limit grows to at most this many times a call that has succeeded. A traffic shaper lets a small burst through at
/// any speed.
const MOST_GROWTH: f64 = 16.0;
/// It grows to at least this many times a call that did not have to wait for the link.
const LEAST_GROWTH: f64 = 4.0;

/// The limit on the bytes of a call, in one direction.
pub(crate) struct Pacing {
    limit: AtomicUsize,
    is_on_trial: AtomicBool,
}

impl Default for Pacing {
    fn default() -> Self {
        Self { limit: FIRST_BYTES.into(), is_on_trial: false.into() }
    }
}

impl Pacing {
    pub fn on_trial() -> Self {
        Self { is_on_trial: true.into(), ..Self::default() }
    }

    /// Whether nothing is known of the link yet. A call may then exceed the limit, [`Self::until_too_slow_for`] it.
    pub fn is_on_trial(&self) -> bool {
        self.is_on_trial.load(Relaxed)
    }

    /// Returns, and ends the trial, once the link has been busy for two looks, at a rate that does not carry `bytes` in time.
    pub async fn until_too_slow_for(&self, client: &Client, bytes: usize) {
        let carried =
            || client.gateways.current().1.ok().and_then(|it| it.link_counts()).unwrap_or_default().congested_bytes;
        let (began, mut before, mut total, mut busy_looks) = (Instant::now(), carried(), 0, 0);
        while busy_looks < 2 || total as f64 * CALL_TIME.div_duration_f64(began.elapsed()) >= bytes as f64 {
            sleep(LOOK_EVERY).await;
            let now = carried();
            let more = now.saturating_sub(std::mem::replace(&mut before, now));
            (total, busy_looks) = (total + more, busy_looks + u32::from(more > 0));
            // Most of it is through, so it is the grid that takes its time.
            if total >= bytes as u64 / 2 {
                return std::future::pending().await;
            }
        }
        self.is_on_trial.store(false, Relaxed);
    }

    /// There is no limit unless the client's link is watched.
    pub fn limit(&self, client: &Client) -> usize {
        client.gateways.current().1.map_or(usize::MAX, |gateway| self.limit_at(&*gateway))
    }

    fn limit_at(&self, gateway: &dyn Gateway) -> usize {
        gateway.link_counts().map_or(usize::MAX, |_| self.limit.load(Relaxed))
    }

    /// How many of the blocks with these `sizes` go into the next call, and their bytes.
    pub fn next_call(&self, gateway: &dyn Gateway, sizes: impl IntoIterator<Item = usize>) -> (usize, usize) {
        Self::fitting(if self.is_on_trial() { usize::MAX } else { self.limit_at(gateway) }, sizes)
    }

    /// Like [`Self::next_call`], for a given `limit`. A call ends with the block that reaches it.
    pub fn fitting(limit: usize, sizes: impl IntoIterator<Item = usize>) -> (usize, usize) {
        let (mut blocks, mut bytes) = (0, 0usize);
        for size in sizes {
            (blocks, bytes) = (blocks + 1, bytes.saturating_add(size));
            if bytes >= limit {
                break;
            }
        }
        (blocks, bytes)
    }

    /// Makes a call of `bytes`, and adjusts the limit by how it went.
    pub async fn measure<T>(
        &self,
        gateway: &dyn Gateway,
        bytes: usize,
        call: impl Future<Output = api::Result<T>>,
    ) -> api::Result<T> {
        self.measure_by(gateway, |_| bytes, call).await
    }

    /// Like [`Self::measure`], for a call whose reply tells more about its bytes.
    pub async fn measure_by<T>(
        &self,
        gateway: &dyn Gateway,
        bytes: impl FnOnce(Option<&T>) -> usize,
        call: impl Future<Output = api::Result<T>>,
    ) -> api::Result<T> {
        let (began, before) = (Instant::now(), gateway.link_counts());
        let outcome = call.await;
        let bytes = bytes(outcome.as_ref().ok());
        if let Some((before, after)) = before.zip(gateway.link_counts()) {
            let meanwhile = LinkCounts {
                congested_bytes: after.congested_bytes.saturating_sub(before.congested_bytes),
                broken_calls: after.broken_calls.saturating_sub(before.broken_calls),
            };
            let limit = adjusted(self.limit.load(Relaxed), bytes, began.elapsed(), meanwhile, outcome.is_ok());
            self.limit.store(limit.max(FEWEST_BYTES), Relaxed);
            let has_told =
                meanwhile.broken_calls > 0 || limit < FIRST_BYTES || (outcome.is_ok() && bytes >= MAX_WRITE_BYTES / 8);
            self.is_on_trial.fetch_and(!has_told, Relaxed);
        }
        outcome
    }
}

/// The limit after a call of `bytes` that `took` so long, with what happened on the link `meanwhile`.
fn adjusted(limit: usize, bytes: usize, took: Duration, meanwhile: LinkCounts, has_succeeded: bool) -> usize {
    let calls_in_time = CALL_TIME.div_duration_f64(took.max(Duration::from_millis(1)));
    let times = |factor: f64| (bytes as f64 * factor) as usize;
    let share_of_link = (meanwhile.congested_bytes as f64 * calls_in_time) as usize / CALLS_AT_ONCE;
    let waited_for_link = meanwhile.congested_bytes > bytes as u64 / 4;
    match has_succeeded {
        true if !waited_for_link => limit.max(times(calls_in_time.clamp(LEAST_GROWTH, MOST_GROWTH))),
        true if took <= CALL_TIME => limit.max(times(calls_in_time.min(MOST_GROWTH))),
        true => limit.min(times(calls_in_time).max(share_of_link)),
        false if meanwhile.broken_calls == 0 => limit,
        false if meanwhile.congested_bytes == 0 => limit.min(bytes / 2),
        false => limit.min(bytes / 2).min(share_of_link),
    }
}
