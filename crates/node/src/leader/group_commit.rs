//! Group commit: decides how long a write waits for others to share its batch.
//!
//! A batch costs 24 messages and 12 commits however little is in it, and backups that are mostly duplicates send each
//! supernode only a few blocks at a time. So while a leader's bulk writes come thick and fast, each waits for the next
//! *tick*. Ticks are taken from the wall clock, so all leaders send together, and a disk gets their batches in time for
//! one sync. A clock that is wrong only loses that saving.
//!
//! Where writes are sparse, a wait would gain no company, and only slow its stream down. There they go at once.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

const TICK_MS: u64 = 20;
/// A write waits if this many others have come within [`RECENT`], which is two for each tick.
const CROWD: usize = 4;
const RECENT: Duration = Duration::from_millis(2 * TICK_MS);

#[derive(Default)]
pub struct GroupCommit {
    /// When the latest bulk writes came, the oldest first. At most [`CROWD`].
    arrivals: VecDeque<Instant>,
}

impl GroupCommit {
    /// Notes that a bulk write has come, and returns when its batch is due.
    pub fn schedule(&mut self, now: Instant, wall_clock_ms: u64) -> Instant {
        self.arrivals.push_back(now);
        let first_of_crowd = if self.arrivals.len() > CROWD { self.arrivals.pop_front() } else { None };
        match first_of_crowd.is_some_and(|arrival| now - arrival < RECENT) {
            true => now + Duration::from_millis(TICK_MS - wall_clock_ms % TICK_MS),
            false => now,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When writes that come at these times are due, in milliseconds of the wall clock.
    fn due<const N: usize>(arrivals_ms: [u64; N]) -> [u128; N] {
        let (mut group_commit, start) = (GroupCommit::default(), Instant::now());
        arrivals_ms.map(|ms| (group_commit.schedule(start + Duration::from_millis(ms), ms) - start).as_millis())
    }

    #[test]
    fn writes_wait_for_a_common_tick_only_while_they_are_frequent() {
        assert_eq!(due([1, 2, 3, 4, 5, 19, 27, 101, 102]), [1, 2, 3, 4, 20, 20, 40, 101, 102]);
        assert_eq!(due([3, 18, 33, 48, 63, 78]), [3, 18, 33, 48, 63, 78]);
    }
}
