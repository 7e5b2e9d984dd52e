//! Turning proposals into batches, one batch at a time.
//!
//! All that arrives while a batch is in flight goes into the next. So every batch is built on acknowledged state, logs
//! differ by one batch at most, and a term's end leaves at most one batch in doubt.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use gridvault_api::{Error, Pace};
use gridvault_block::{Address, Epoch, Origin};
use gridvault_protocol::{
    SLOTS,
    chores::container_length,
    coding::Coded,
    manifest::{ContainerId, Link, Location, MAX_CONTAINER_BLOCKS, Manifest, Record, Shape},
    map::{Position, Term},
    state::{Outcome, State},
};
use gridvault_wire::{Fault, peer::Fragments};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use super::{Chain, Leader, not_writable};
use crate::context::within;

const MAX_BATCH_BYTES: usize = 8 << 20;
/// A batch this large gains little by waiting for the beat.
const WORTHWHILE_BYTES: usize = 4 << 20;
/// A record costs a leader about as much time as this many bytes of a block. Without it, a batch of tiny blocks would
/// take a second.
const RECORD_WEIGHT: usize = 1024;
/// A block's record is no longer than this, besides its children.
const BLOCK_RECORD_BYTES: u64 = 128;
/// Applying more than this takes milliseconds, for which the node's other work should not wait.
const MAX_QUICK_RECORDS: usize = 512;
const MAX_WAITING_BYTES: usize = 32 << 20;
const MAX_WAITING_PROPOSALS: usize = 4096;
const PATIENCE: Duration = Duration::from_secs(20);
/// A chain that falls idle for this long writes an empty batch, to put on record that the last was acknowledged.
const IDLE: Duration = Duration::from_millis(300);

pub enum Item {
    Record(Record),
    /// Becomes a touch if the block is stored by the time that its turn comes.
    Block {
        address: Address,
        shape: Shape,
        oldest_receipt: Option<Epoch>,
        coded: Coded,
        origin: Origin,
    },
}

impl Item {
    /// Roughly what it adds to a batch, before coding.
    fn weight(&self) -> usize {
        RECORD_WEIGHT
            + match self {
                Self::Block { shape, coded, .. } => coded.payload.packed_bytes as usize + 32 * shape.children().len(),
                Self::Record(Record::Root { request, .. }) => {
                    request.key.as_str().len() + request.retain.as_ref().map_or(0, |retention| retention.metadata.len())
                }
                Self::Record(Record::Verdict { tallies, .. }) => 64 * tallies.len(),
                Self::Record(Record::Rewrite { copies, .. } | Record::Lost(copies) | Record::Whole(copies)) => {
                    64 * copies.len()
                }
                Self::Record(_) => 0,
            }
    }

    /// The room that it needs on each disk. All may pass through the journal, and a record calls for headroom too.
    fn disk_bytes(&self) -> u64 {
        let Self::Block { shape, coded, .. } = self else { return 0 };
        2 * u64::from(coded.payload.fragment_bytes()) + 3 * (BLOCK_RECORD_BYTES + 32 * shape.children().len() as u64)
    }
}

/// What came of an item, and where its fragments went if they were stored.
pub type Applied = (Outcome, Option<Location>);

pub struct Proposal {
    items: Vec<Item>,
    pace: Pace,
    reply: oneshot::Sender<Result<Vec<Applied>, Fault>>,
    room: OwnedSemaphorePermit,
}

pub struct Sequencer {
    proposals: mpsc::Sender<Proposal>,
    room: Arc<Semaphore>,
    containers: Mutex<NewContainers>,
    closing: watch::Sender<Option<Position>>,
}

#[derive(Default)]
struct NewContainers {
    next: u32,
    /// Peers may have files of these, and the state may yet come to name them, so they must not be released.
    pinned: BTreeSet<ContainerId>,
    /// Those of them whose record is in the batch in flight, or else will never be written.
    abandoned: BTreeSet<ContainerId>,
}

impl Sequencer {
    pub fn new() -> (Self, mpsc::Receiver<Proposal>) {
        let (proposals, receiver) = mpsc::channel(MAX_WAITING_PROPOSALS);
        let room = Arc::new(Semaphore::new(MAX_WAITING_BYTES));
        (Self { proposals, room, containers: Mutex::default(), closing: watch::Sender::new(None) }, receiver)
    }

    /// Has the chain end with an empty batch at `position`, as soon as the one in flight is acknowledged.
    pub fn close_at(&self, position: Position) {
        self.closing.send_replace(Some(position));
    }

    /// It starts pinned.
    pub fn new_container(&self, term: Term) -> ContainerId {
        let mut containers = self.containers.lock();
        let id = ContainerId { term, number: containers.next };
        containers.next += 1;
        containers.pinned.insert(id);
        id
    }

    /// Only once the record that names it has been applied, or is certain never to be written.
    pub fn unpin(&self, id: ContainerId) {
        self.containers.lock().pinned.remove(&id);
    }

    /// For a container whose record was proposed in vain. It stays pinned until the next batch shows what came of that.
    pub fn abandon(&self, id: ContainerId) {
        self.containers.lock().abandoned.insert(id);
    }

    /// Once a batch, with new blocks in `container` if it has any, is in the published state.
    fn unpin_after_batch(&self, container: Option<ContainerId>) {
        let NewContainers { pinned, abandoned, .. } = &mut *self.containers.lock();
        for id in std::mem::take(abandoned).into_iter().chain(container) {
            pinned.remove(&id);
        }
    }

    pub fn pinned(&self) -> BTreeSet<ContainerId> {
        self.containers.lock().pinned.clone()
    }
}

impl Leader {
    /// Returns once the items are acknowledged. After a fault, they may or may not come to be in the chain.
    pub(super) async fn propose(&self, items: Vec<Item>, pace: Pace) -> Result<Vec<Applied>, Fault> {
        if items.is_empty() {
            return Ok(Vec::new());
        }
        // Refusing at once keeps a stalled chain from filling the lanes that lookups need.
        if self.peers.is_broken() || !self.peers.laggards().0.is_empty() {
            return Err(not_writable());
        }
        let weight = items.iter().map(Item::weight).sum::<usize>().min(MAX_WAITING_BYTES);
        let propose = async {
            let room = self.sequencer.room.clone().acquire_many_owned(weight as u32).await.ok()?;
            let (reply, applied) = oneshot::channel();
            self.sequencer.proposals.send(Proposal { items, pace, reply, room }).await.ok()?;
            applied.await.ok()
        };
        let applied = tokio::select! {
            biased;
            applied = within(PATIENCE, "a supernode's peers", self.tasks.unless_ended(propose)) => applied?,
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

    pub(super) async fn sequence(
        &self,
        mut state: Arc<State>,
        mut proposals: mpsc::Receiver<Proposal>,
    ) -> Result<Infallible, Fault> {
        let mut closing = self.sequencer.closing.subscribe();
        let mut left_over = None;
        loop {
            let closing_at = *closing.borrow_and_update();
            if let Some(position) = closing_at {
                // Those who are waiting go on to the next leader at once.
                drop((proposals, left_over));
                let link = Link { position, previous: state.position };
                self.peers.close(link).await;
                gridvault_protocol::mark("a term that is handed over");
                return Err(Fault::Fenced);
            }
            let mut next = tokio::select! {
                biased;
                _ = closing.changed() => continue,
                proposal = async { left_over.take() }, if left_over.is_some() => proposal,
                proposal = proposals.recv() => Some(proposal.ok_or(Fault::Fenced)?),
                () = tokio::time::sleep(IDLE), if state.index.has_tail() => None,
            };
            let mut batch = Batch::default();
            let mut waiting = Vec::new();
            let mut due = self.context.beat.next(self.context.host.wall_clock_ms());
            let mut is_bulk = true;
            while let Some(proposal) = next {
                let fits = self.find_room(&mut batch, &state, &proposal.items);
                if !fits && !waiting.is_empty() {
                    left_over = Some(proposal);
                    break;
                }
                let Proposal { items, pace, reply, room } = proposal;
                if !fits {
                    gridvault_protocol::mark("blocks that were waiting when a disk filled");
                    drop(reply.send(Err(Error::Full.into())));
                } else if !reply.is_closed() {
                    let placed: Vec<_> = items.into_iter().map(|item| self.add(&mut batch, &state, item)).collect();
                    batch.weight += room.num_permits();
                    waiting.push((reply, placed, room));
                }
                // A block that followed a `Close` in its batch would open the same container again.
                let more = batch.weight < MAX_BATCH_BYTES && !matches!(batch.records.last(), Some(Record::Close));
                is_bulk &= pace == Pace::Bulk;
                due = due.filter(|_| is_bulk && batch.weight < WORTHWHILE_BYTES);
                next = match due {
                    _ if !more => None,
                    Some(due) => tokio::time::timeout_at(due, proposals.recv()).await.ok().flatten(),
                    None => proposals.try_recv().ok(),
                };
            }
            let pace = if is_bulk { Pace::Bulk } else { Pace::Prompt };

            let mut outcomes = self.commit(&mut state, batch, pace).await?.into_iter();
            for (reply, placed, _room) in waiting {
                let applied = placed.into_iter().zip(&mut outcomes).map(|(location, outcome)| (outcome, location));
                drop(reply.send(Ok(applied.collect())));
            }
        }
    }

    /// R13: thousands of blocks may have been let in before a disk said that it was nearly full.
    fn find_room(&self, batch: &mut Batch, state: &State, items: &[Item]) -> bool {
        let disk_bytes = batch.disk_bytes + items.iter().map(Item::disk_bytes).sum::<u64>();
        let is_new = |item: &Item| matches!(item, Item::Block { address, .. } if !self.is_sound(state, address));
        // Every leader on a disk is told the same figure, and all send on the same beat.
        let sharers =
            self.context.map().map_or(1, |map| (map.supernodes.len() * SLOTS).div_ceil(map.nodes.len().max(1)));
        let share = self.peers.spare_bytes() / if batch.disk_bytes == 0 { 1 } else { sharers.max(1) as u64 };
        if disk_bytes > share {
            return !items.iter().any(is_new);
        }
        batch.disk_bytes = disk_bytes;
        true
    }

    /// Adds one record, and returns where the item's fragments go if they are needed.
    fn add(&self, batch: &mut Batch, state: &State, item: Item) -> Option<Location> {
        let (record, location) = match item {
            Item::Record(record) => (record, None),
            Item::Block { address, oldest_receipt, .. }
                if self.is_sound(state, &address) || !batch.addresses.insert(address) =>
            {
                (Record::Touch { address, oldest_receipt }, None)
            }
            Item::Block { address, shape, oldest_receipt, coded, origin } => {
                let (container, offset) = match batch.blocks.last() {
                    Some((last, _)) => (last.container, last.end()),
                    None => self.place(state),
                };
                let location = Location { container, offset, payload: coded.payload, origin };
                batch.blocks.push((location, coded));
                (Record::Block { address, shape, location, oldest_receipt }, Some(location))
            }
        };
        batch.records.push(record);
        location
    }

    /// Where a batch's first block goes. All its blocks go into one container.
    fn place(&self, state: &State) -> (ContainerId, u32) {
        let limit = self.context.map().map_or(0, |map| container_length(&map.settings));
        match state.index.open() {
            Some((id, open)) if open.length < limit && open.blocks < MAX_CONTAINER_BLOCKS => (id, open.length),
            _ => (self.sequencer.new_container(self.supernode.term), 0),
        }
    }

    async fn commit(&self, state: &mut Arc<State>, batch: Batch, pace: Pace) -> Result<Vec<Outcome>, Fault> {
        let previous = state.position;
        let link = Link { position: Position { number: previous.number.saturating_add(1), ..previous }, previous };
        let fragments = batch.fragments();
        let container = fragments.as_ref().map(|[first, ..]| first.container);
        let manifest = Manifest { link, records: batch.records };
        drop(batch.blocks);
        self.peers.append_to_all(&manifest, fragments, pace).await?;

        let slow = |record: &Record| {
            matches!(record, Record::Advance { .. } | Record::Verdict { .. } | Record::Rewrite { .. })
        };
        let is_slow = manifest.records.len() > MAX_QUICK_RECORDS || manifest.records.iter().any(slow);
        let mut next = State::clone(state);
        let apply = move || (next.apply(&manifest), Arc::new(next));
        let outcomes;
        (outcomes, *state) = if is_slow { self.context.host.compute(apply).await } else { apply() };
        self.chain.send_replace(Some(Chain { state: state.clone(), open: true }));
        self.sequencer.unpin_after_batch(container);
        Ok(outcomes)
    }
}

#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    blocks: Vec<(Location, Coded)>,
    addresses: BTreeSet<Address>,
    weight: usize,
    disk_bytes: u64,
}

impl Batch {
    fn fragments(&self) -> Option<[Fragments; SLOTS]> {
        let (Location { container, offset, .. }, _) = *self.blocks.first()?;
        Some(std::array::from_fn(|slot| {
            let fragments: Vec<_> = self.blocks.iter().map(|(_, coded)| coded.fragment(slot)).collect();
            Fragments { container, offset, bytes: fragments.concat().into() }
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_abandoned_container_is_pinned_until_the_next_batch_and_no_longer() {
        let (sequencer, _proposals) = Sequencer::new();
        let [abandoned, still_copying] = [(); 2].map(|()| sequencer.new_container(Term(1)));
        sequencer.abandon(abandoned);
        assert_eq!(sequencer.pinned(), [abandoned, still_copying].into());
        sequencer.unpin_after_batch(None);
        assert_eq!(sequencer.pinned(), [still_copying].into());
    }
}
