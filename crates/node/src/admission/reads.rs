//! The policy by which a gateway admits reads.
//!
//! - Seats and running reads together fill a window of blocks. It grows while reads are quick, and shrinks to one
//!   read while they are slow, whichever disks, links or cores make them so.
//! - Tokens take turns, and so do the streams of a token. One token can fill one window, and all together two.
//! - Small reads have a queue and a window of their own, so they do not wait for a crowd of restores.
//! - An unused seat and a read that stands still leave the window, so they hold up the others for a moment at most.
//! - A read that waits long is sent to another gateway, since this one may be what is slow. In a crowd that takes evidence
//!   that most other gateways are free, which their nodes add to the fragments that they send, and that the disks are
//!   not what is slow.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use gridvault_api::{AdmitOutcome, Error, LARGE_READ_BLOCKS, Result, TRANSFER_TIMEOUT};
use gridvault_block::Address;
use tokio::time::Instant;

use super::queue::{self, Call, ENTRIES_PER_CALL, LONGEST_WAIT, Policy, Queue, SharedQueue};
use crate::{fair_queue::Flow, gather::Progress};

/// A waiting client is answered this often.
const ANSWER_EVERY: Duration = Duration::from_secs(2);
/// A seat counts in the window for this long. It is honoured for [`LONGEST_WAIT`].
const SEAT_COUNTS_FOR: Duration = Duration::from_secs(1);
/// A read that has made no progress for this long *stands still*, and so does a queue in which none has.
const STANDSTILL: Duration = Duration::from_secs(10);
/// A read that takes less widens the window by its cost, and any other narrows it.
const QUICK: Duration = Duration::from_secs(2);
/// A gateway is *crowded* while this many streams compete for a window, and for five minutes more.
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
    /// The address of the first block, by which a read finds its seat.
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

impl Call for ReadClaim {
    fn flow(&self) -> Flow {
        self.flow
    }

    fn first(&self) -> Option<Address> {
        self.first
    }

    fn entries(&self) -> usize {
        ENTRIES_PER_CALL
    }
}

/// Small reads, and large ones.
const CLASSES: usize = 2;

type Admitted = queue::Admitted<ReadClaim, Arc<Progress>>;

pub type ReadAdmission = SharedQueue<Reads>;

pub struct Reads {
    queue: Queue<ReadClaim, Arc<Progress>>,
    windows: [usize; CLASSES],
    crowded_at: Option<Instant>,
    /// When a read that has ended last met a queue at a disk.
    queued_at: Option<Instant>,
    /// After a long wait, the gateway counts as busy for twice as long. In a crowd, one with few clients finishes early.
    busy_until: Option<Instant>,
    /// When the last read to succeed began, if it found most other gateways free, and might have been quicker at one.
    others_free_at: Option<Instant>,
    last_success: Option<Instant>,
    /// When a read last failed, unless one has succeeded since.
    failed_since_success: Option<Instant>,
}

/// A running read's part of the window.
pub struct ReadPermit<'a> {
    admission: &'a ReadAdmission,
    number: u64,
    pub progress: Arc<Progress>,
}

impl ReadAdmission {
    /// Waits a while for a seat, unless the read already has one.
    pub async fn ask(&self, claim: ReadClaim) -> Result<AdmitOutcome> {
        let is_own = |seat: &ReadClaim| seat.cost() == claim.cost() && seat.flow == claim.flow;
        let has_seat = self.state.lock().queue.seat_for(&claim, is_own).is_some();
        if !has_seat && self.is_moving() && self.sends_on(&claim) {
            gridvault_protocol::mark("a read that is sent on by a slow gateway");
            return Err(Error::Unavailable("reads are slow at this gateway".into()));
        }
        Ok(match has_seat || self.wait(claim, ANSWER_EVERY).await?.is_some() {
            true => AdmitOutcome::Granted,
            false if self.is_moving() => AdmitOutcome::Queued,
            false => AdmitOutcome::Stalled,
        })
    }

    /// Whether a read that asks again should try another gateway. Its place is kept: if it comes back, it may know no
    /// other, and is served. In a crowd it stays, unless the others were still free when it had already waited long.
    fn sends_on(&self, read: &ReadClaim) -> bool {
        let state = &mut *self.state.lock();
        let is_crowded = state.crowded_at.max(state.last_queued()).is_some_and(|at| at.elapsed() < CROWDED_FOR);
        // The last streams of a crowd would wait in vain for fresher evidence, which only the reads of others could bring.
        let is_crowded = is_crowded && (state.has_a_crowd(read.class()) || state.others_free_at.is_none());
        let Some(waiter) = state.queue.kept_place(read.class(), read) else { return false };
        let waited = waiter.since.map_or(SEND_ON_AFTER, |since| since.elapsed());
        state.busy_until = state.busy_until.max(Some(Instant::now() + CROWDED_FOR.min(2 * waited)));
        let free_at = if is_crowded { state.others_free_at } else { Some(Instant::now()) };
        waiter.since.take_if(|since| free_at >= Some(*since + SEND_ON_AFTER)).is_some()
    }

    /// Whether no read has lately waited long here.
    pub fn is_free(&self) -> bool {
        self.state.lock().busy_until < Some(Instant::now())
    }

    /// Whether a read has lately succeeded, or is on its way to that. Reads that get some fragments only to fail or to
    /// stand still do not count, or a crowd would wait for as long as it takes all of them to fail.
    pub fn is_moving(&self) -> bool {
        let state = self.state.lock();
        let is_recent = |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < STANDSTILL);
        let running = || state.queue.admitted.values().filter(|it| it.running.is_some());
        let has_failed = state.failed_since_success.is_some_and(|at| at.elapsed() < TRANSFER_TIMEOUT);
        let is_troubled = has_failed || !running().all(Admitted::is_in_window);
        is_recent(state.last_success)
            || !is_troubled && running().flat_map(|it| &it.running).any(|progress| is_recent(progress.last()))
    }

    /// Begins a read: at once if it has a seat, and otherwise when its turn comes.
    pub async fn begin(&self, claim: ReadClaim) -> Result<ReadPermit<'_>> {
        {
            let state = &mut *self.state.lock();
            if let Some((number, _)) = state.queue.seat_for(&claim, |seat| seat.cost() == claim.cost()) {
                return Ok(self.start(state, number, claim));
            }
        }
        // Without its address, the seat that this read gets cannot be taken by another.
        let number = self.wait(ReadClaim { first: None, ..claim }, LONGEST_WAIT).await?.ok_or(Error::Overloaded)?;
        Ok(self.start(&mut self.state.lock(), number, claim))
    }

    fn start(&self, state: &mut Reads, number: u64, claim: ReadClaim) -> ReadPermit<'_> {
        let progress = Arc::<Progress>::default();
        state.queue.start(number, claim, progress.clone());
        ReadPermit { admission: self, number, progress }
    }
}

impl ReadPermit<'_> {
    pub fn finish(self, failure: Option<&Error>) {
        let (state, now) = (&mut *self.admission.state.lock(), Some(Instant::now()));
        match failure {
            None => {
                (state.last_success, state.failed_since_success) = (now, None);
                let began = state.queue.admitted.get(&self.number).map(|read| read.since);
                // Other gateways are free at the end of any crowd. But they would wait for the same disks.
                let could_be_quicker = |began: &Instant| began.elapsed() > 2 * self.progress.time_at_a_disk();
                let evidence = began.filter(could_be_quicker).or(state.others_free_at);
                state.others_free_at = evidence.filter(|_| self.progress.found_most_gateways_free());
            }
            Some(Error::Unavailable(_)) => state.failed_since_success = now,
            Some(_) => {}
        }
        state.adjust_window(self.number, failure.is_none());
    }
}

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        let state = &mut *self.admission.state.lock();
        state.queued_at = state.last_queued();
        state.queue.admitted.remove(&self.number);
        state.admit_waiters();
    }
}

impl Admitted {
    fn is_in_window(&self) -> bool {
        match &self.running {
            Some(progress) => progress.last().unwrap_or(self.since).elapsed() < STANDSTILL,
            None => self.since.elapsed() < SEAT_COUNTS_FOR,
        }
    }
}

impl Default for Reads {
    fn default() -> Self {
        let (queue, windows) = (Queue::new(CLASSES), [FIRST_WINDOW; CLASSES]);
        let [crowded_at, queued_at, busy_until, others_free_at, last_success, failed_since_success] = [None; _];
        Self { queue, windows, crowded_at, queued_at, busy_until, others_free_at, last_success, failed_since_success }
    }
}

impl Policy for Reads {
    type Claim = ReadClaim;
    type Running = Arc<Progress>;
    const TICK: Duration = Duration::from_millis(250);

    fn queue(&mut self) -> &mut Queue<ReadClaim, Arc<Progress>> {
        &mut self.queue
    }

    fn class(&self, claim: &ReadClaim) -> usize {
        claim.class()
    }

    fn seat_times(&self) -> (Duration, Duration) {
        (SEAT_COUNTS_FOR, LONGEST_WAIT)
    }

    /// A read may overshoot the window, so that one of any size gets in.
    fn admit_waiters(&mut self) {
        if !self.queue.has_waiters() {
            return;
        }
        for class in 0..CLASSES {
            let (window, mut held) = (self.windows[class], BTreeMap::<_, usize>::new());
            self.in_window(class).for_each(|claim| *held.entry(claim.flow.token).or_default() += claim.cost());
            while held.values().map(|held| window.min(*held)).sum::<usize>() < 2 * window {
                let has_room = |token| held.get(&token).is_none_or(|held| *held < window);
                let Some(claim) = self.queue.grant(class, has_room, |_| true) else { break };
                *held.entry(claim.flow.token).or_default() += claim.cost();
            }
            if self.has_a_crowd(class) {
                self.crowded_at = Some(Instant::now());
            }
        }
    }
}

impl Reads {
    fn in_window(&self, class: usize) -> impl Iterator<Item = &ReadClaim> {
        let claims = self.queue.admitted.values().filter(|it| it.is_in_window()).map(|it| &it.claim);
        claims.filter(move |claim| claim.class() == class)
    }

    /// Reads that queue at the disks would do so from any gateway, however free.
    fn last_queued(&self) -> Option<Instant> {
        let running = self.queue.admitted.values().flat_map(|it| &it.running);
        running.filter_map(|progress| progress.last_queued()).chain(self.queued_at).max()
    }

    /// Whether enough streams wait, together with those that they wait for.
    fn has_a_crowd(&self, class: usize) -> bool {
        let waiting = || self.queue.waiting(class).heads().take(CROWD).map(|waiter| &waiter.claim);
        let flows = waiting().chain(self.in_window(class)).map(|claim| (claim.flow.token, claim.flow.stream));
        waiting().next().is_some() && BTreeSet::from_iter(flows).len() >= CROWD
    }

    /// As in TCP's slow start, the window at most doubles in one round of reads. It does not grow beyond twice what is
    /// in use, so a crowd that arrives at an idle gateway meets a small window.
    fn adjust_window(&mut self, ended: u64, has_succeeded: bool) {
        let Some(Admitted { claim, since, .. }) = self.queue.admitted.get(&ended) else { return };
        let in_use: usize = self.in_window(claim.class()).map(ReadClaim::cost).sum();
        let window = &mut self.windows[claim.class()];
        let moved = match since.elapsed() < QUICK {
            true if has_succeeded => *window + claim.cost(),
            true => *window,
            false => window.saturating_sub(claim.cost()),
        };
        *window = moved.min(FIRST_WINDOW.max(2 * in_use)).clamp(SMALLEST_WINDOW, LARGEST_WINDOW);
    }
}

#[cfg(test)]
mod tests {
    use gridvault_api::Serial;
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
    async fn the_last_of_a_crowd_leave_for_free_gateways_only_if_the_disks_are_not_what_is_slow() {
        for (at_a_disk, refusals) in [(ANSWER_EVERY, 0), (ANSWER_EVERY / 10, 1)] {
            let admission = ReadAdmission::default();
            let running = admission.begin(claim(1, 0, MOST_COST)).await.unwrap();
            running.progress.note_queue();
            let mut answers = Vec::new();
            for _ in 0..30 {
                running.progress.note();
                let other = admission.begin(claim(1, 2, 1)).await.unwrap();
                answers.push(admission.ask(claim(1, 1, 100)).await);
                other.progress.note_gateway(true);
                other.progress.note_time_at_a_disk(at_a_disk);
                other.finish(None);
            }
            answers.retain(|answer| *answer != Ok(AdmitOutcome::Queued));
            assert_eq!(answers.len(), refusals, "{answers:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_unused_seat_and_a_read_that_stands_still_leave_the_window() {
        let admission = ReadAdmission::default();
        assert_eq!(admission.ask(claim(1, 1, MOST_COST)).await, Ok(AdmitOutcome::Granted));
        sleep(SEAT_COUNTS_FOR).await;
        let _stuck = admission.begin(claim(1, 2, MOST_COST)).await.unwrap();
        sleep(STANDSTILL).await;
        assert_eq!(admission.ask(claim(1, 3, 100)).await, Ok(AdmitOutcome::Granted));
    }
}
