//! Turning proposals into batches, one batch at a time.
//!
//! All that arrives while a batch is in flight goes into the next. So every batch is built on acknowledged state, logs
//! differ by one batch at most, and a term's end leaves at most one batch in doubt.

use std::{convert::Infallible, sync::Arc, time::Duration};

use gridvault_api::{Error, Pace};
use gridvault_protocol::{
    limits::MAX_PROPOSAL_BYTES,
    manifest::{Link, Location, Manifest, Record},
    map::Position,
    state::{Outcome, State},
};
use gridvault_wire::Fault;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use super::{
    Chain, Leader,
    batch::{Batch, Item},
    not_writable,
};
use crate::wait::within;

/// Applying more than this takes milliseconds, for which the node's other work should not wait.
const MAX_QUICK_RECORDS: usize = 512;
const MAX_WAITING_BYTES: usize = 2 * MAX_PROPOSAL_BYTES;
const MAX_WAITING_PROPOSALS: usize = 4096;
const TIMEOUT: Duration = Duration::from_secs(20);
/// A chain that falls idle for this long writes an empty batch, to put on record that the last was acknowledged.
const IDLE: Duration = Duration::from_millis(300);

/// What came of an item, and where its fragments went if they were stored.
pub type Applied = (Outcome, Option<Location>);

struct Proposal {
    items: Vec<Item>,
    pace: Pace,
    reply: oneshot::Sender<Result<Vec<Applied>, Fault>>,
    room: OwnedSemaphorePermit,
}

/// A proposal whose items are in the batch.
struct Taken {
    locations: Vec<Option<Location>>,
    reply: oneshot::Sender<Result<Vec<Applied>, Fault>>,
    _room: OwnedSemaphorePermit,
}

/// The proposals that have yet to go into a batch.
pub struct Queue {
    proposals: mpsc::Receiver<Proposal>,
    /// It did not fit into the last batch, and begins the next.
    left_over: Option<Proposal>,
}

pub struct Sequencer {
    proposals: mpsc::Sender<Proposal>,
    room: Arc<Semaphore>,
    closing: watch::Sender<Option<Position>>,
}

impl Queue {
    async fn next(&mut self) -> Option<Proposal> {
        match self.left_over.take() {
            None => self.proposals.recv().await,
            left_over => left_over,
        }
    }
}

impl Sequencer {
    pub fn new() -> (Self, Queue) {
        let (proposals, receiver) = mpsc::channel(MAX_WAITING_PROPOSALS);
        let room = Arc::new(Semaphore::new(MAX_WAITING_BYTES));
        (Self { proposals, room, closing: watch::Sender::new(None) }, Queue { proposals: receiver, left_over: None })
    }

    /// Has the chain end with an empty batch at `position`, as soon as the one in flight is acknowledged.
    pub fn close_at(&self, position: Position) {
        self.closing.send_replace(Some(position));
    }
}

impl Leader {
    /// Returns once the items are acknowledged. After a fault, they may or may not come to be in the chain.
    pub(super) async fn propose(&self, items: Vec<Item>, pace: Pace) -> Result<Vec<Applied>, Fault> {
        if items.is_empty() {
            return Ok(Vec::new());
        }
        // Refusing at once keeps a stalled chain from filling the lanes that lookups need.
        if self.peers.is_broken() || !self.peers.laggards().is_empty() {
            return Err(not_writable());
        }
        self.check_backlog(&items)?;
        let weight = items.iter().map(Item::weight).sum::<usize>();
        if weight > MAX_PROPOSAL_BYTES {
            return Err(Fault::Malformed(format!("{weight} bytes are too much for one batch")));
        }
        let propose = async {
            let room = self.sequencer.room.clone().acquire_many_owned(weight as u32).await.ok()?;
            let (reply, applied) = oneshot::channel();
            self.sequencer.proposals.send(Proposal { items, pace, reply, room }).await.ok()?;
            applied.await.ok()
        };
        let applied = tokio::select! {
            biased;
            applied = within(TIMEOUT, "a supernode's peers", self.tasks.unless_ended(propose)) => applied?,
            () = self.peers.until_cut_off() => return Err(not_writable()),
        };
        applied.flatten().unwrap_or(Err(Fault::Fenced))
    }

    pub(super) async fn record(&self, record: Record) -> Result<Outcome, Fault> {
        self.record_at(Pace::Prompt, record).await
    }

    pub(super) async fn record_at(&self, pace: Pace, record: Record) -> Result<Outcome, Fault> {
        let applied = self.propose(vec![Item::Record(record)], pace).await?;
        applied.into_iter().next().map(|(outcome, _)| outcome).ok_or(Fault::Fenced)
    }

    pub(super) async fn sequence(&self, mut state: Arc<State>, mut queue: Queue) -> Result<Infallible, Fault> {
        let (mut closing, mut was_overdue) = (self.sequencer.closing.subscribe(), false);
        loop {
            let is_overdue = self.is_checkpoint_overdue();
            if !std::mem::replace(&mut was_overdue, is_overdue) && is_overdue {
                self.reconciler.wake();
            }
            let closing_at = *closing.borrow_and_update();
            if let Some(position) = closing_at {
                // Those who are waiting go on to the next leader at once.
                drop(queue);
                self.peers.close(Link { position, previous: state.position }).await;
                gridvault_protocol::mark("a term that is handed over");
                return Err(Fault::Fenced);
            }
            let first = tokio::select! {
                biased;
                _ = closing.changed() => continue,
                proposal = queue.next() => Some(proposal.ok_or(Fault::Fenced)?),
                () = tokio::time::sleep(IDLE), if state.index.has_tail() => None,
            };
            let (batch, pace, taken) = self.form_batch(&state, first, &mut queue).await;
            let mut outcomes = self.commit(&mut state, batch, pace).await?.into_iter();
            for Taken { locations, reply, _room } in taken {
                let applied = locations.into_iter().zip(&mut outcomes).map(|(location, outcome)| (outcome, location));
                drop(reply.send(Ok(applied.collect())));
            }
        }
    }

    /// Takes all that is waiting and fits. While it has only bulk writes, it waits for more until the beat.
    async fn form_batch(
        &self,
        state: &State,
        mut next: Option<Proposal>,
        queue: &mut Queue,
    ) -> (Batch, Pace, Vec<Taken>) {
        let (mut batch, mut taken, mut is_bulk) = (Batch::default(), Vec::new(), true);
        let mut due = self.beat.next(self.host.wall_clock_ms());
        while let Some(proposal) = next {
            // One that nobody waits for is skipped, and takes no room from the others.
            let fits = proposal.reply.is_closed() || self.find_room(&mut batch, state, &proposal.items);
            if !fits && !taken.is_empty() {
                queue.left_over = Some(proposal);
                break;
            }
            let Proposal { items, pace, reply, room } = proposal;
            if !fits {
                gridvault_protocol::mark("blocks that were waiting when a disk filled");
                drop(reply.send(Err(Error::Full.into())));
            } else if reply.is_closed() {
                // Nobody is left to be told.
            } else if let Err(fault) = self.screen_root(&mut batch, state, &items) {
                drop(reply.send(Err(fault)));
            } else {
                let locations = items.into_iter().map(|item| self.add(&mut batch, state, item)).collect();
                batch.weight += room.num_permits();
                taken.push(Taken { locations, reply, _room: room });
            }
            is_bulk &= pace == Pace::Bulk;
            due = due.filter(|_| is_bulk && !batch.is_worthwhile());
            next = match due {
                _ if batch.is_complete(&self.limits) => None,
                Some(due) => tokio::time::timeout_at(due, queue.proposals.recv()).await.ok().flatten(),
                None => queue.proposals.try_recv().ok(),
            };
        }
        (batch, if is_bulk { Pace::Bulk } else { Pace::Prompt }, taken)
    }

    async fn commit(&self, state: &mut Arc<State>, batch: Batch, pace: Pace) -> Result<Vec<Outcome>, Fault> {
        let previous = state.position;
        let link = Link { position: Position { number: previous.number.saturating_add(1), ..previous }, previous };
        let (records, fragments) = batch.into_parts();
        let container = fragments.as_ref().map(|[first, ..]| first.container);
        let manifest = Manifest { link, records };
        self.peers.append_to_all(&manifest, fragments, pace).await?;

        let slow = |record: &Record| {
            matches!(record, Record::Advance { .. } | Record::RoundResult { .. } | Record::Rewrite { .. })
        };
        let is_slow = manifest.records.len() > MAX_QUICK_RECORDS || manifest.records.iter().any(slow);
        let mut next = State::clone(state);
        let apply = move || (next.apply(&manifest), Arc::new(next));
        let outcomes;
        (outcomes, *state) = if is_slow { self.host.compute(apply).await } else { apply() };
        self.chain.send_replace(Some(Chain { state: state.clone(), open: true }));
        self.pins.unpin_after_batch(container);
        Ok(outcomes)
    }
}
