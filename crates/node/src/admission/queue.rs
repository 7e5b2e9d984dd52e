//! The queue in which reads and writes wait for their turns.
//!
//! A client describes a call in a *claim*, and waits for a *seat*. It is answered every few seconds, and keeps its place
//! if it asks again soon. The call then finds its seat by the address of its first block. A call that comes without a
//! seat waits in the same queue, but only once, since it holds memory meanwhile.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use gridvault_api::{Error, Result, Serial};
use gridvault_block::Address;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, timeout},
};

use crate::fair_queue::{FairQueue, Flow};

/// The longest that a call waits without a seat, and that a client's place is kept after it last asked. It is less than
/// any client's timeout.
pub const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// What a waiting call counts towards [`MAX_WAITING_ENTRIES`], besides any lists in its claim.
pub const ENTRIES_PER_CALL: usize = 16;
/// The most that one token may have waiting.
const MAX_WAITING_ENTRIES: usize = 1 << 18;
/// Beyond this many, the oldest overdue seats are forgotten. Their calls then count as having none.
const MAX_OVERDUE_SEATS: usize = 1024;

/// What the queue needs to know of a claim.
pub trait Call {
    fn flow(&self) -> Flow;
    fn first(&self) -> Option<Address>;
    /// See [`ENTRIES_PER_CALL`].
    fn entries(&self) -> usize;
}

/// Decides which of the waiting calls get seats.
pub trait Policy {
    type Claim: Call;
    /// What is kept about a call while it runs.
    type Running;
    /// How often the policy is asked while calls wait, since time alone may make room.
    const TICK: Duration;

    fn queue(&mut self) -> &mut Queue<Self::Claim, Self::Running>;
    /// The calls of each class take turns only with each other.
    fn class(&self, claim: &Self::Claim) -> usize;
    /// How soon an unused seat is overdue, and for how long it is honoured.
    fn seat_times(&self) -> (Duration, Duration);
    /// Calls [`Queue::grant`] while there is room.
    fn admit_waiters(&mut self);
}

/// A policy and its queue, shared by the tasks that wait in it.
#[derive(Default)]
pub struct SharedQueue<P> {
    pub(super) state: Mutex<P>,
    has_waiters: Notify,
}

impl<P: Policy> SharedQueue<P> {
    pub(super) fn with(policy: P) -> Self {
        Self { state: Mutex::new(policy), has_waiters: Notify::new() }
    }

    /// Admits waiting calls as others become overdue, and forgets those whose clients have gone.
    pub async fn run(self: Arc<Self>) {
        loop {
            sleep(P::TICK).await;
            if !self.tick() {
                self.has_waiters.notified().await;
            }
        }
    }

    /// Returns whether any call is still waiting.
    fn tick(&self) -> bool {
        let mut policy = self.state.lock();
        policy.queue().dismiss(&Error::Overloaded, |it| !it.is_listening() && it.asked.elapsed() >= LONGEST_WAIT);
        policy.admit_waiters();
        policy.queue().has_waiters()
    }

    /// Returns the number of a seat, or `None` after `wait`.
    pub(super) async fn wait(&self, claim: P::Claim, wait: Duration) -> Result<Option<u64>> {
        let (turn, mut number) = oneshot::channel();
        {
            let mut policy = self.state.lock();
            let (class, times) = (policy.class(&claim), policy.seat_times());
            policy.queue().forget_old_seats(times);
            policy.queue().enter(class, claim, turn)?;
            policy.admit_waiters();
        }
        if let Ok(number) = number.try_recv() {
            return number.map(Some);
        }
        self.has_waiters.notify_one();
        if let Ok(number) = timeout(wait, &mut number).await {
            return number.ok().transpose();
        }
        number.close();
        number.try_recv().ok().transpose()
    }
}

pub struct Queue<C, R> {
    /// One for each class.
    waiting: Vec<FairQueue<Waiter<C>>>,
    /// See [`MAX_WAITING_ENTRIES`].
    entries: BTreeMap<Option<Serial>, usize>,
    /// By the numbers of their seats.
    pub admitted: BTreeMap<u64, Admitted<C, R>>,
    next_number: u64,
}

pub struct Waiter<C> {
    pub claim: C,
    /// When it first asked. A policy may take this, to act on a long wait only once.
    pub since: Option<Instant>,
    asked: Instant,
    /// Gets the number of the seat. It is closed while nobody listens, and the waiter is then passed over.
    turn: Option<oneshot::Sender<Result<u64>>>,
}

/// A seat, or a running call.
pub struct Admitted<C, R> {
    pub claim: C,
    pub since: Instant,
    pub running: Option<R>,
}

impl<C: Call, R> Queue<C, R> {
    pub fn new(classes: usize) -> Self {
        let waiting = (0..classes).map(|_| FairQueue::default()).collect();
        Self { waiting, entries: BTreeMap::new(), admitted: BTreeMap::new(), next_number: 0 }
    }

    pub fn has_waiters(&self) -> bool {
        !self.entries.is_empty()
    }

    pub fn waiting(&self, class: usize) -> &FairQueue<Waiter<C>> {
        &self.waiting[class]
    }

    /// The place that is being kept for a client that asks again.
    pub fn kept_place(&mut self, class: usize, claim: &C) -> Option<&mut Waiter<C>> {
        self.waiting[class].find(claim.flow(), |it| it.claim.first() == claim.first() && !it.is_listening())
    }

    fn enter(&mut self, class: usize, claim: C, turn: oneshot::Sender<Result<u64>>) -> Result<()> {
        let (flow, asked) = (claim.flow(), Instant::now());
        let mut entries = self.entries.get(&flow.token).copied().unwrap_or(0);
        if entries >= MAX_WAITING_ENTRIES {
            return Err(Error::Overloaded);
        }
        entries += claim.entries();
        let waiter = Waiter { claim, since: Some(asked), asked, turn: Some(turn) };
        match self.kept_place(class, &waiter.claim) {
            Some(old) => entries -= std::mem::replace(old, Waiter { since: old.since, ..waiter }).claim.entries(),
            None => self.waiting[class].flow(flow).push_back(waiter),
        }
        self.entries.insert(flow.token, entries);
        Ok(())
    }

    /// Gives a seat to the next call whose token `has_room`, and that `may_go`. Returns its claim.
    pub fn grant(
        &mut self,
        class: usize,
        has_room: impl Fn(Option<Serial>) -> bool,
        may_go: impl Fn(&C) -> bool,
    ) -> Option<&C> {
        let mut waiter = self.waiting[class].pop_where(has_room, |it| it.is_listening() && may_go(&it.claim))?;
        let number = self.take_number();
        waiter.leave(&mut self.entries, Ok(number));
        let seat = Admitted { claim: waiter.claim, since: Instant::now(), running: None };
        Some(&self.admitted.entry(number).or_insert(seat).claim)
    }

    pub fn take_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }

    /// An unused seat of the call's token for the call's first block, whose claim `fits`.
    pub fn seat_for(&self, call: &C, fits: impl Fn(&C) -> bool) -> Option<(u64, &C)> {
        let key = |claim: &C| Some((claim.flow().token, claim.first()?));
        let (wanted, unused) = (key(call)?, self.admitted.iter().filter(|(_, it)| it.running.is_none()));
        unused.map(|(number, it)| (*number, &it.claim)).find(|(_, claim)| key(claim) == Some(wanted) && fits(claim))
    }

    pub fn start(&mut self, number: u64, claim: C, running: R) {
        self.admitted.insert(number, Admitted { claim, since: Instant::now(), running: Some(running) });
    }

    fn forget_old_seats(&mut self, (overdue_after, honoured_for): (Duration, Duration)) {
        let now = Instant::now();
        let is_overdue = |it: &Admitted<C, R>| it.running.is_none() && now - it.since >= overdue_after;
        let mut overdue = self.admitted.values().filter(|it| is_overdue(it)).count();
        self.admitted.retain(|_, it| {
            let is_old = is_overdue(it) && (overdue > MAX_OVERDUE_SEATS || now - it.since >= honoured_for);
            overdue -= usize::from(is_old);
            !is_old
        });
    }

    pub fn dismiss(&mut self, error: &Error, is_dismissed: impl Fn(&Waiter<C>) -> bool) {
        for queue in &mut self.waiting {
            queue.retain(|waiter| {
                let leaves = is_dismissed(waiter);
                if leaves {
                    waiter.leave(&mut self.entries, Err(error.clone()));
                }
                !leaves
            });
        }
    }
}

impl<C: Call> Waiter<C> {
    fn is_listening(&self) -> bool {
        self.turn.as_ref().is_some_and(|turn| !turn.is_closed())
    }

    fn leave(&mut self, entries: &mut BTreeMap<Option<Serial>, usize>, outcome: Result<u64>) {
        let token = self.claim.flow().token;
        let left = entries.remove(&token).unwrap_or(0).saturating_sub(self.claim.entries());
        entries.extend((left > 0).then_some((token, left)));
        drop(self.turn.take().map(|turn| turn.send(outcome)));
    }
}
