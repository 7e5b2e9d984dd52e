//! Who has a hard disk's arm: commits go first, and all other work takes turns in small pieces.
//!
//! A drive cannot be told to put one request first. But a commit never waits here, and little else is let through at a
//! time. So a commit finds only a few pieces in the drive's queue, and those that follow them queue behind it. The arm goes
//! round: a commit, and one piece of the flush or of the background work. Clients' reads have their own queue
//! (`peer/read_turns.rs`), and take no turn here (journal 4222).

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::{sync::Semaphore, time::sleep};

use super::Store;

/// A disk that has committed this lately is likely to be asked for more commits.
const CONTENDED_FOR: Duration = Duration::from_secs(1);
/// A piece that takes longer is computing, or hangs on a bad sector. It goes on, and no longer keeps the others waiting.
const LONGEST_TURN: Duration = Duration::from_millis(200);

/// What a piece of work is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// The journal's flush.
    Flush,
    /// Checkpoints, compaction, repair and scrubs.
    Background,
}

pub(super) struct Turns {
    /// The journal's last word. It has none before its first commit.
    pub is_hard_disk: AtomicBool,
    turn: Semaphore,
    /// Background work lines up here first, so that the flush gets every other turn however long that line is.
    background: Semaphore,
}

impl Default for Turns {
    fn default() -> Self {
        let [turn, background] = [1, 1].map(Semaphore::new);
        Self { is_hard_disk: AtomicBool::new(false), turn, background }
    }
}

impl Turns {
    async fn take<T>(&self, work: Work, piece: impl Future<Output = T>) -> T {
        let place = if work == Work::Background { self.background.acquire().await.ok() } else { None };
        let turn = self.turn.acquire().await;
        let hold = async {
            sleep(LONGEST_TURN).await;
            drop((turn, place));
            std::future::pending().await
        };
        // Unlike `select!`, this polls `piece` only when that is woken. A simulated disk is slow by holding wakers back.
        FuturesUnordered::from_iter([piece.left_future(), hold.right_future()]).select_next_some().await
    }
}

impl Store {
    /// Whether a seek costs this disk milliseconds, as far as its commits have shown.
    pub fn is_hard_disk(&self) -> bool {
        self.turns.is_hard_disk.load(Relaxed)
    }

    /// Whether other work on this disk keeps commits waiting.
    pub fn is_contended(&self) -> bool {
        self.is_hard_disk() && self.idle_for() < CONTENDED_FOR
    }

    /// Does one `piece` of work, which should take about a seek and a MiB or two, and wait for nothing but this disk.
    pub async fn in_turn<T>(&self, work: Work, piece: impl Future<Output = T>) -> T {
        if !self.is_contended() {
            return piece.await;
        }
        gridvault_protocol::mark("work that takes turns on a hard disk");
        self.turns.take(work, piece).await
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::Instant;

    use super::{Work::*, *};

    /// When each piece begins, in milliseconds, if all come at once.
    async fn starts(pieces: &[(Work, u64)]) -> Vec<u128> {
        let (turns, began) = (Turns::default(), Instant::now());
        let run = |&(work, millis): &(Work, u64)| {
            turns.take(work, async move { (began.elapsed().as_millis(), sleep(Duration::from_millis(millis)).await).0 })
        };
        join_all(pieces.iter().map(run)).await
    }

    #[tokio::test(start_paused = true)]
    async fn the_flush_passes_a_line_of_background_work() {
        let pieces = [Background, Background, Background, Flush].map(|work| (work, 10));
        assert_eq!(starts(&pieces).await, [0, 20, 30, 10]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_piece_that_hangs_loses_its_turn() {
        assert_eq!(starts(&[(Background, 60_000), (Background, 10)]).await, [0, LONGEST_TURN.as_millis()]);
    }
}
