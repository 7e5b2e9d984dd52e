//! Sizes the calls that carry blocks, so that each takes a few seconds on any link.
//!
//! No timeout depends on that, since a call is timed by its silence. But a broken connection loses all that is in
//! flight, small calls wait behind it, and it takes up the token's memory at the gateway. As in TCP's slow start, the
//! first calls are small. Only the link makes calls smaller: a grid that is busy is better off with large ones.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use gridvault_api::{self as api, Gateway, LinkCounts};
use tokio::time::Instant;

use crate::Client;

/// How many calls a backup has in flight while they are limited. A restore always has about as many.
pub(crate) const CALLS_AT_ONCE: usize = 3;
const CALL_TIME: Duration = Duration::from_secs(4);
const FIRST_BYTES: usize = 256 << 10;
const FEWEST_BYTES: usize = 16 << 10;
/// The limit grows to at most this many times a call that has succeeded. A traffic shaper lets a small burst through at
/// any speed.
const MOST_GROWTH: f64 = 16.0;
/// It grows to at least this many times a call that did not have to wait for the link.
const LEAST_GROWTH: f64 = 4.0;

/// The limit on the bytes of a call, in one direction.
pub(crate) struct Pacing(AtomicUsize);

impl Default for Pacing {
    fn default() -> Self {
        Self(FIRST_BYTES.into())
    }
}

impl Pacing {
    /// There is no limit unless the client's link is watched.
    pub fn limit(&self, client: &Client) -> usize {
        client.gateways.current().1.map_or(usize::MAX, |gateway| self.limit_at(&*gateway))
    }

    fn limit_at(&self, gateway: &dyn Gateway) -> usize {
        gateway.link_counts().map_or(usize::MAX, |_| self.0.load(Relaxed))
    }

    /// How many of the blocks with these `sizes` go into the next call, and their bytes.
    pub fn next_call(&self, gateway: &dyn Gateway, sizes: impl IntoIterator<Item = usize>) -> (usize, usize) {
        Self::fitting(self.limit_at(gateway), sizes)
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
            let limit = adjusted(self.0.load(Relaxed), bytes, began.elapsed(), meanwhile, outcome.is_ok());
            self.0.store(limit.max(FEWEST_BYTES), Relaxed);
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
