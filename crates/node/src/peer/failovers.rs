//! Lets a failover, and then the small backups that have waited for it, go ahead of large writes.
//!
//! From its fence to its first batch, a failover is five commits in a row, and a small backup is three more. Each waits
//! for the slowest of nine or twelve disks, and on a hard disk it would wait behind the large writes of all supernodes.
//! So a leader holds its large writes back while its own disk takes part in a failover, and for a moment afterwards.
//! They wait before they are put into a batch, where they would hold up the small writes behind them.

use std::{collections::BTreeMap, time::Duration};

use gridvault_protocol::prefix::Prefix;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// The end of a failover is awaited for no longer than this: the next term may be read-only, or without the disk.
const LONGEST_FAILOVER: Duration = Duration::from_secs(2);
/// The small backups get this many times as long as the failover took, which on quick disks is next to nothing.
const GRACE_FACTOR: f64 = 1.5;
/// The writes of a small backup take about this long on hard disks that have been busy. The disks are nearly idle meanwhile.
const LONGEST_GRACE: Duration = Duration::from_secs(1);
/// A failover may have waited for a starved node, and then says nothing of the disks. So the grace is also at most the time
/// for a gateway's next retry, and for so many commits.
const RETRY: Duration = Duration::from_millis(400);
const COMMITS_IN_A_GRACE: u32 = 8;
/// No write gives way for longer. Most begin to wait at the fence, so with less they would all cut the grace short.
const LONGEST_WAIT: Duration = LONGEST_FAILOVER.saturating_add(LONGEST_GRACE);
/// Nor for longer than so many commits. Where those are short, large writes delay nobody, and their own backups would stall.
const COMMITS_IN_A_WAIT: u32 = 16;

#[derive(Default)]
pub struct Failovers(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// The supernodes that are between terms on this disk, and when each was fenced.
    fenced: BTreeMap<Prefix, Instant>,
    grace_ends: Option<Instant>,
}

impl Failovers {
    pub(super) fn note_fence(&self, prefix: Prefix) {
        self.0.send_modify(|State { fenced, .. }| {
            fenced.retain(|_, since| since.elapsed() < LONGEST_WAIT);
            fenced.insert(prefix, Instant::now());
        });
    }

    /// `delay` tells how long a commit has lately waited for the disk.
    pub(super) fn note_batch(&self, prefix: Prefix, delay: impl FnOnce() -> Duration) {
        self.0.send_if_modified(|State { fenced, grace_ends }| {
            let took = fenced.remove(&prefix).map(|since| since.elapsed()).filter(|took| *took < LONGEST_WAIT);
            let grace = took.map(|took| took.mul_f64(GRACE_FACTOR).min(RETRY + COMMITS_IN_A_GRACE * delay()));
            let ends = grace.map(|grace| Instant::now() + grace.min(LONGEST_GRACE));
            *grace_ends = ends.max(*grace_ends);
            ends.is_some()
        });
    }

    /// Returns once a large write may go on. `commit` is what the disk typically takes for one.
    pub async fn give_way(&self, commit: Duration) {
        let (mut state, latest) = (self.0.subscribe(), Instant::now() + LONGEST_WAIT.min(COMMITS_IN_A_WAIT * commit));
        loop {
            let ends = state.borrow_and_update().ends().map(|ends| ends.min(latest));
            let Some(ends) = ends.filter(|ends| *ends > Instant::now()) else { return };
            drop(timeout_at(ends, state.changed()).await);
        }
    }
}

impl State {
    fn ends(&self) -> Option<Instant> {
        self.fenced.values().map(|since| *since + LONGEST_FAILOVER).chain(self.grace_ends).max()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join;
    use tokio::time::sleep;

    use super::*;

    /// The milliseconds for which a write waits that arrives with a fence, if this happens `meanwhile`.
    async fn wait_ms(meanwhile: impl AsyncFnOnce(&Failovers)) -> u128 {
        let (failovers, began) = (Failovers::default(), Instant::now());
        failovers.note_fence(Prefix::default());
        let waited = async {
            failovers.give_way(Duration::from_millis(400)).await;
            began.elapsed().as_millis()
        };
        join(waited, meanwhile(&failovers)).await.0
    }

    #[tokio::test(start_paused = true)]
    async fn a_quick_failover_costs_large_writes_little() {
        let batches = async |failovers: &Failovers| {
            for _ in 0..100 {
                sleep(Duration::from_millis(20)).await;
                failovers.note_batch(Prefix::default(), || Duration::from_millis(400));
            }
        };
        assert_eq!(wait_ms(batches).await, 50);
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_that_has_waited_through_a_slow_failover_waits_through_its_grace_too() {
        let batch = async |failovers: &Failovers| {
            sleep(Duration::from_millis(1900)).await;
            failovers.note_batch(Prefix::default(), || Duration::from_millis(400));
        };
        assert_eq!(wait_ms(batch).await, 1900 + LONGEST_GRACE.as_millis());
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_failover_on_a_quick_disk_has_a_short_grace() {
        let batch = async |failovers: &Failovers| {
            sleep(Duration::from_millis(1900)).await;
            failovers.note_batch(Prefix::default(), || Duration::ZERO);
        };
        assert_eq!(wait_ms(batch).await, 1900 + RETRY.as_millis());
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_whose_commits_are_short_holds_large_writes_back_only_briefly() {
        let (failovers, began) = (Failovers::default(), Instant::now());
        failovers.note_fence(Prefix::default());
        failovers.give_way(Duration::from_millis(20)).await;
        assert_eq!(began.elapsed().as_millis(), 320);
    }

    #[tokio::test(start_paused = true)]
    async fn failovers_that_never_end_do_not_starve_large_writes() {
        let fences = async |failovers: &Failovers| {
            for _ in 0..100 {
                sleep(Duration::from_millis(500)).await;
                failovers.note_fence(Prefix::default());
            }
        };
        assert_eq!(wait_ms(fences).await, LONGEST_WAIT.as_millis());
    }
}
