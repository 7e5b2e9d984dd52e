//! The queue in which clients' reads wait for a disk.
//!
//! A read needs nine disks. So each disk serves the oldest read first, and all nine come to it at about the same time.
//! A request waits here for a moment only, and its gateway then asks again, with the read's age. So it loses no place,
//! its gateway learns whether the queue moves, and the disk soon forgets a read that nobody waits for any more.

use std::{collections::BTreeSet, time::Duration};

use gridvault_wire::Fault;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

/// The longest that a request waits before it is answered.
const ANSWER_AFTER: Duration = Duration::from_secs(2);
/// Waiting reads must not fill their network lane, which peers that are catching up also use. The youngest make way.
const MAX_WAITING: usize = 64;

/// When a read began, in microseconds after the queue was made, and a number that tells equals apart.
type Place = (i128, u64);

pub(super) struct ReadTurns {
    at_once: usize,
    made: Instant,
    state: Mutex<State>,
    has_changed: Notify,
}

#[derive(Default)]
struct State {
    running: usize,
    waiting: BTreeSet<Place>,
    arrivals: u64,
    last_finished: Option<Instant>,
    last_put_off: Option<Instant>,
}

/// A request that is waiting at its place, or else running.
pub(super) struct Turn<'a> {
    turns: &'a ReadTurns,
    place: Place,
}

impl ReadTurns {
    pub fn new(at_once: usize) -> Self {
        Self { at_once, made: Instant::now(), state: Mutex::default(), has_changed: Notify::new() }
    }

    /// Waits a moment for the turn of a read that has already `waited` so long. Fails only with [`Fault::Queued`].
    pub async fn take(&self, waited: Duration) -> Result<Turn<'_>, Fault> {
        let turn = self.enter(waited);
        if timeout(ANSWER_AFTER, self.is_served(turn.place)).await == Ok(true) {
            return Ok(turn);
        }
        self.state.lock().last_put_off = Some(Instant::now());
        let has_moved = self.state.lock().last_finished.is_some_and(|at| at.elapsed() <= ANSWER_AFTER);
        Err(Fault::Queued { has_moved })
    }

    /// Whether some read has had to ask again, so lately that it may still be waiting.
    pub fn has_a_queue(&self) -> bool {
        self.state.lock().last_put_off.is_some_and(|at| at.elapsed() <= 2 * ANSWER_AFTER)
    }

    fn enter(&self, waited: Duration) -> Turn<'_> {
        let mut state = self.state.lock();
        let place = (self.made.elapsed().as_micros() as i128 - waited.as_micros() as i128, state.arrivals);
        state.arrivals += 1;
        state.waiting.insert(place);
        if state.waiting.len() > MAX_WAITING {
            self.has_changed.notify_waiters();
        }
        Turn { turns: self, place }
    }

    /// Returns once the request may run, or has to make way.
    async fn is_served(&self, place: Place) -> bool {
        loop {
            let changed = self.has_changed.notified();
            {
                let mut state = self.state.lock();
                let ahead = state.waiting.range(..place).count();
                if state.running + ahead < self.at_once {
                    state.waiting.remove(&place);
                    state.running += 1;
                    return true;
                }
                if ahead >= MAX_WAITING {
                    return false;
                }
            }
            changed.await;
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.turns.state.lock();
        if !state.waiting.remove(&self.place) {
            state.running -= 1;
            state.last_finished = Some(Instant::now());
        }
        if state.running < self.turns.at_once {
            self.turns.has_changed.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join, join3};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_oldest_read_goes_first_and_the_others_learn_whether_the_queue_moves() {
        let turns = ReadTurns::new(1);
        let take = |seconds| turns.take(Duration::from_secs(seconds));
        let running = take(0).await;
        assert_eq!(take(0).await.err(), Some(Fault::Queued { has_moved: false }));

        let finish = async {
            sleep(ANSWER_AFTER / 2).await;
            drop(running);
        };
        let (young, old, ()) = join3(take(1), take(9), finish).await;
        assert_eq!((young.err(), old.is_ok()), (Some(Fault::Queued { has_moved: true }), true));
    }

    #[tokio::test(start_paused = true)]
    async fn the_youngest_read_makes_way_in_a_full_queue() {
        let (turns, began) = (ReadTurns::new(0), Instant::now());
        let answered = async |seconds| turns.take(Duration::from_secs(seconds)).await.err().map(|_| began.elapsed());
        let (young, old) = join(answered(0), futures::future::join_all([9; MAX_WAITING].map(&answered))).await;
        assert_eq!((young, old), (Some(Duration::ZERO), vec![Some(ANSWER_AFTER); MAX_WAITING]));
    }
}
