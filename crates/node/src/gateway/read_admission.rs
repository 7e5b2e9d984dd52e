//! Admission control for reads: a gateway runs only as many as can be finished soon, and the rest wait at the clients.
//!
//! - A client asks for a *ticket* before it sends a read, and is told meanwhile whether the queue moves. A read that
//!   has no ticket waits for the same turn, but for a bounded time, since the memory for its reply is set aside.
//! - Tickets and running reads together fill a window of blocks. It grows while reads are quick, and shrinks to one
//!   read while they are slow, whichever disks, links or cores make them so.
//! - Tokens take turns, and so do the streams of a token. One token can fill one window, and all together two.
//! - Small reads have a queue and a window of their own, so they do not wait for a crowd of restores.
//! - An unused ticket and a read that stands still leave the window, so they hold up the others for a moment at most.
//! - A read that waits long where there is no crowd is sent to another gateway, since this one may be what is slow.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridvault_api::{AdmitOutcome, Error, LARGE_READ_BLOCKS, Result, Serial, TRANSFER_TIMEOUT};
use gridvault_block::Address;
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

use crate::{
    fair_queue::{FairQueue, Flow},
    gather::Progress,
};

/// A waiting client is answered this often.
const ANSWER_EVERY: Duration = Duration::from_secs(2);
/// The longest that a read waits without a ticket, and that a client's place is kept after it last asked.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// How often the window is checked for what has left it, while reads wait.
const TICK: Duration = Duration::from_millis(250);
/// The most reads that one token may have waiting.
const MAX_WAITING: usize = 16 << 10;
/// A ticket counts in the window for this long. It is honoured for [`LONGEST_WAIT`].
const TICKET_COUNTS_FOR: Duration = Duration::from_secs(1);
/// A read that has made no progress for this long *stands still*, and so does a queue in which none has.
const STANDSTILL: Duration = Duration::from_secs(10);
/// A read that takes less widens the window by its cost, and any other narrows it.
const QUICK: Duration = Duration::from_secs(2);
/// A gateway is *crowded* while this many streams compete for a window or its reads meet a queue at a disk, and for
/// five minutes more.
const CROWD: usize = 3;
const CROWDED_FOR: Duration = Duration::from_secs(300);
/// How long a read waits at a gateway that is not crowded, before it is sent to another.
const SEND_ON_AFTER: Duration = Duration::from_secs(6);
/// The sizes of a window, in blocks. An idle gateway has the first, which is about one read of a restore.
const FIRST_WINDOW: usize = 128;
const SMALLEST_WINDOW: usize = LARGE_READ_BLOCKS;
const LARGEST_WINDOW: usize = 4096;
/// The bounds of what one read takes of a window. A reply is full long before a read of very many blocks is done.
const LEAST_COST: usize = 4;
const MOST_COST: usize = 512;

/// A read, as far as admission needs to know it.
#[derive(Clone, Copy)]
pub struct ReadClaim {
    pub flow: Flow,
    /// The address of the first block, by which a read finds its ticket.
    pub first: Option<Address>,
    pub blocks: usize,
}

impl ReadClaim {
    fn class(&self) -> usize {
        usize::from(self.blocks >= LARGE_READ_BLOCKS)
    }

    fn cost(&self) -> usize {
        self.blocks.clamp(LEAST_COST, MOST_COST)
    }
}

#[derive(Default)]
pub struct ReadAdmission {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// For small reads, and for large ones.
    classes: [Class; 2],
    last_success: Option<Instant>,
    /// When a read last failed, unless one has succeeded since.
    failed_since_success: Option<Instant>,
}

struct Class {
    window: usize,
    waiting: FairQueue<Waiter>,
    waiting_by_token: BTreeMap<Option<Serial>, usize>,
    admitted: BTreeMap<u64, Admitted>,
    next_number: u64,
    next_tick: Instant,
    crowded_at: Option<Instant>,
}

struct Waiter {
    claim: ReadClaim,
    /// Gets the number of the ticket. It is closed while nobody listens, and the waiter is then passed over.
    turn: oneshot::Sender<u64>,
    asked: Instant,
    /// When it first asked. `None` once it has been sent to another gateway.
    since: Option<Instant>,
}

/// A ticket, or a running read.
struct Admitted {
    claim: ReadClaim,
    since: Instant,
    running: Option<Arc<Progress>>,
}

/// A running read's part of the window.
pub struct ReadPermit<'a> {
    admission: &'a ReadAdmission,
    class: usize,
    number: u64,
    pub progress: Arc<Progress>,
}

impl ReadAdmission {
    /// Waits a while for a ticket, unless the read already has one.
    pub async fn ask(&self, claim: ReadClaim) -> Result<AdmitOutcome> {
        let is_own = |it: &Admitted| it.is_ticket_for(&claim) && it.claim.flow == claim.flow;
        let has_ticket = self.state.lock().classes[claim.class()].admitted.values().any(is_own);
        if !has_ticket && self.is_moving() && self.sends_on(&claim) {
            gridvault_protocol::mark("a read that is sent on by a slow gateway");
            return Err(Error::Unavailable("reads are slow at this gateway".into()));
        }
        Ok(match has_ticket || self.wait(claim, ANSWER_EVERY).await?.is_some() {
            true => AdmitOutcome::Granted,
            false if self.is_moving() => AdmitOutcome::Queued,
            false => AdmitOutcome::Stalled,
        })
    }

    /// Whether a read that asks again should try another gateway. Its place is kept: if it comes back, it may know no
    /// other, and is served. In a crowd it stays, since the other gateways have their crowds too.
    fn sends_on(&self, read: &ReadClaim) -> bool {
        let classes = &mut self.state.lock().classes;
        let is_crowded = classes.iter().flat_map(Class::last_crowded).any(|at| at.elapsed() < CROWDED_FOR);
        let is_it = |it: &Waiter| it.claim.first == read.first && it.turn.is_closed();
        let waiter = classes[read.class()].waiting.find(read.flow, is_it);
        !is_crowded && waiter.and_then(|it| it.since.take_if(|since| since.elapsed() >= SEND_ON_AFTER)).is_some()
    }

    /// Whether a read has lately succeeded, or is on its way to that. Reads that get some fragments only to fail or to
    /// stand still do not count, or a crowd would wait for as long as it takes all of them to fail.
    pub fn is_moving(&self) -> bool {
        let state = self.state.lock();
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < STANDSTILL);
        let running = || state.classes.iter().flat_map(|it| it.admitted.values()).filter(|it| it.running.is_some());
        let has_failed = state.failed_since_success.is_some_and(|at| at.elapsed() < TRANSFER_TIMEOUT);
        let is_troubled = has_failed || !running().all(Admitted::is_in_window);
        is_recent(state.last_success)
            || !is_troubled && running().flat_map(|it| &it.running).any(|progress| is_recent(progress.last()))
    }

    /// Begins a read: at once if it has a ticket, and otherwise when its turn comes.
    pub async fn begin(&self, claim: ReadClaim) -> Result<ReadPermit<'_>> {
        {
            let class = &mut self.state.lock().classes[claim.class()];
            if let Some((&number, _)) = class.admitted.iter().find(|(_, it)| it.is_ticket_for(&claim)) {
                return Ok(self.start(class, number, claim));
            }
        }
        // Without its address, the ticket that this read gets cannot be taken by another.
        let number = self.wait(ReadClaim { first: None, ..claim }, LONGEST_WAIT).await?.ok_or(Error::Overloaded)?;
        Ok(self.start(&mut self.state.lock().classes[claim.class()], number, claim))
    }

    fn start(&self, class: &mut Class, number: u64, claim: ReadClaim) -> ReadPermit<'_> {
        let progress = Arc::<Progress>::default();
        class.admitted.insert(number, Admitted { claim, since: Instant::now(), running: Some(progress.clone()) });
        ReadPermit { admission: self, class: claim.class(), number, progress }
    }

    /// Returns the number of a ticket, or `None` after `wait`.
    async fn wait(&self, claim: ReadClaim, wait: Duration) -> Result<Option<u64>> {
        let ((turn, mut number), until) = (oneshot::channel(), Instant::now() + wait);
        let asked = Instant::now();
        self.state.lock().classes[claim.class()].enter(Waiter { claim, turn, asked, since: Some(asked) })?;
        while Instant::now() < until {
            if let Ok(number) = timeout(TICK, &mut number).await {
                return Ok(number.ok());
            }
            self.state.lock().classes[claim.class()].tick();
        }
        number.close();
        Ok(number.try_recv().ok())
    }
}

impl ReadPermit<'_> {
    pub fn finish(self, failure: Option<&Error>) {
        let (state, now) = (&mut *self.admission.state.lock(), Some(Instant::now()));
        match failure {
            None => (state.last_success, state.failed_since_success) = (now, None),
            Some(Error::Unavailable(_)) => state.failed_since_success = now,
            Some(_) => {}
        }
        state.classes[self.class].adjust_window(self.number, failure.is_none());
    }
}

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        let class = &mut self.admission.state.lock().classes[self.class];
        class.crowded_at = class.last_crowded();
        class.admitted.remove(&self.number);
        class.admit_waiters();
    }
}

impl Admitted {
    fn is_ticket_for(&self, read: &ReadClaim) -> bool {
        let key = |claim: &ReadClaim| (claim.flow.token, claim.first, claim.cost());
        self.running.is_none() && read.first.is_some() && key(&self.claim) == key(read)
    }

    fn is_in_window(&self) -> bool {
        match &self.running {
            Some(progress) => progress.last().unwrap_or(self.since).elapsed() < STANDSTILL,
            None => self.since.elapsed() < TICKET_COUNTS_FOR,
        }
    }
}

impl Default for Class {
    fn default() -> Self {
        let (waiting, waiting_by_token, admitted, next_number, crowded_at) = Default::default();
        let (window, next_tick) = (FIRST_WINDOW, Instant::now());
        Self { window, waiting, waiting_by_token, admitted, next_number, next_tick, crowded_at }
    }
}

impl Class {
    /// A gateway may have got few of a crowd's clients. It then learns of the others from the queues at the disks.
    fn last_crowded(&self) -> Option<Instant> {
        let running = self.admitted.values().flat_map(|it| &it.running);
        running.filter_map(|progress| progress.last_queued()).chain(self.crowded_at).max()
    }

    /// Forgets the clients that have gone, and admits reads in place of what has left the window.
    fn tick(&mut self) {
        if Instant::now() < self.next_tick {
            return;
        }
        self.next_tick = Instant::now() + TICK;
        self.admitted.retain(|_, it| it.running.is_some() || it.since.elapsed() < LONGEST_WAIT);
        self.waiting.retain(|waiter| {
            let has_gone = waiter.turn.is_closed() && waiter.asked.elapsed() >= LONGEST_WAIT;
            if has_gone {
                count_out(&mut self.waiting_by_token, waiter);
            }
            !has_gone
        });
        self.admit_waiters();
    }

    /// Queues a read, in its old place if its client is asking again.
    fn enter(&mut self, waiter: Waiter) -> Result<()> {
        self.tick();
        let ReadClaim { flow, first, .. } = waiter.claim;
        let count = self.waiting_by_token.entry(flow.token).or_default();
        if *count >= MAX_WAITING {
            return Err(Error::Overloaded);
        }
        let queue = self.waiting.flow(flow);
        if let Some(old) = queue.iter_mut().find(|old| old.claim.first == first && old.turn.is_closed()) {
            *old = Waiter { since: old.since, ..waiter };
        } else {
            queue.push_back(waiter);
            *count += 1;
        }
        self.admit_waiters();
        if self.has_a_crowd() {
            self.crowded_at = Some(Instant::now());
        }
        Ok(())
    }

    /// Whether enough streams wait, together with those that they wait for.
    fn has_a_crowd(&mut self) -> bool {
        let waiting = self.waiting.flows();
        if waiting == 0 || waiting >= CROWD {
            return waiting > 0;
        }
        let served = self.admitted.values().filter(|it| it.is_in_window()).map(|it| it.claim.flow);
        let others = served.filter(|flow| self.waiting.find(*flow, |_| true).is_none());
        waiting + BTreeSet::from_iter(others.map(|flow| (flow.token, flow.stream))).len() >= CROWD
    }

    /// Hands out tickets while there is room. A read may overshoot the window, so that one of any size gets in.
    fn admit_waiters(&mut self) {
        if self.waiting_by_token.is_empty() {
            return;
        }
        let mut held = BTreeMap::<_, usize>::new();
        for Admitted { claim, .. } in self.admitted.values().filter(|it| it.is_in_window()) {
            *held.entry(claim.flow.token).or_default() += claim.cost();
        }
        while held.values().map(|held| self.window.min(*held)).sum::<usize>() < 2 * self.window {
            let has_room = |token| held.get(&token).is_none_or(|held| *held < self.window);
            let Some(waiter) = self.waiting.pop_where(has_room, |it| !it.turn.is_closed()) else { break };
            count_out(&mut self.waiting_by_token, &waiter);
            let Waiter { claim, turn, .. } = waiter;
            if turn.send(self.next_number).is_ok() {
                *held.entry(claim.flow.token).or_default() += claim.cost();
                self.admitted.insert(self.next_number, Admitted { claim, since: Instant::now(), running: None });
                self.next_number += 1;
            }
        }
    }

    /// As in TCP's slow start, the window at most doubles in one round of reads. It does not grow beyond twice what is
    /// in use, so a crowd that arrives at an idle gateway meets a small window.
    fn adjust_window(&mut self, ended: u64, has_succeeded: bool) {
        let Some(Admitted { claim, since, .. }) = self.admitted.get(&ended) else { return };
        let in_use: usize = self.admitted.values().filter(|it| it.is_in_window()).map(|it| it.claim.cost()).sum();
        let moved = match since.elapsed() < QUICK {
            true if has_succeeded => self.window + claim.cost(),
            true => self.window,
            false => self.window.saturating_sub(claim.cost()),
        };
        self.window = moved.min(FIRST_WINDOW.max(2 * in_use)).clamp(SMALLEST_WINDOW, LARGEST_WINDOW);
    }
}

fn count_out(waiting_by_token: &mut BTreeMap<Option<Serial>, usize>, waiter: &Waiter) {
    let token = waiter.claim.flow.token;
    let left = waiting_by_token.remove(&token).unwrap_or(0).saturating_sub(1);
    waiting_by_token.extend((left > 0).then_some((token, left)));
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    fn claim(token: u32, stream: u8, blocks: usize) -> ReadClaim {
        let flow = Flow { token: Some(Serial(token)), stream: stream.into() };
        ReadClaim { flow, first: Some(Address([stream; 32])), blocks }
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_window_holds_up_neither_small_reads_nor_another_token() {
        let admission = ReadAdmission::default();
        let _running = admission.begin(claim(1, 1, MOST_COST)).await.unwrap();
        assert_eq!(admission.ask(claim(1, 2, 100)).await, Ok(AdmitOutcome::Stalled));
        assert_eq!(admission.ask(claim(1, 3, 1)).await, Ok(AdmitOutcome::Granted));
        assert_eq!(admission.ask(claim(2, 4, 100)).await, Ok(AdmitOutcome::Granted));
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_moves_while_reads_make_progress_unless_they_fail_in_the_end() {
        let admission = ReadAdmission::default();
        let running = admission.begin(claim(1, 1, MOST_COST)).await.unwrap();
        running.progress.note();
        assert_eq!(admission.ask(claim(1, 2, 100)).await, Ok(AdmitOutcome::Queued));
        running.finish(Some(&Error::Unavailable("too few fragments".into())));

        let running = admission.begin(claim(1, 3, MOST_COST)).await.unwrap();
        running.progress.note();
        assert_eq!(admission.ask(claim(1, 2, 100)).await, Ok(AdmitOutcome::Stalled));
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_that_waits_long_is_sent_on_once_and_never_from_a_crowd() {
        for (streams, refusals) in [(1, 1), (CROWD as u8 - 1, 0), (CROWD as u8, 0)] {
            let admission = ReadAdmission::default();
            let running = admission.begin(claim(1, 0, MOST_COST)).await.unwrap();
            let mut answers = Vec::new();
            for stream in (1..=streams).cycle().take(20) {
                running.progress.note();
                answers.push(admission.ask(claim(1, stream, 100)).await);
            }
            answers.retain(|answer| *answer != Ok(AdmitOutcome::Queued));
            assert_eq!(answers.len(), refusals, "{answers:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_unused_ticket_and_a_read_that_stands_still_leave_the_window() {
        let admission = ReadAdmission::default();
        assert_eq!(admission.ask(claim(1, 1, MOST_COST)).await, Ok(AdmitOutcome::Granted));
        sleep(TICKET_COUNTS_FOR).await;
        let _stuck = admission.begin(claim(1, 2, MOST_COST)).await.unwrap();
        sleep(STANDSTILL).await;
        assert_eq!(admission.ask(claim(1, 3, 100)).await, Ok(AdmitOutcome::Granted));
    }
}
