//! A supernode's chain (its replicated log) during one term, as the leader has it: the peers that store the chain, and
//! the state that results from applying it.
//!
//! The sequencer is the only writer. Everyone else reads immutable snapshots, and so never waits for a write.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::future::join_all;
use gridvault_api::{Error, Pace};
use gridvault_block::Address;
use gridvault_platform::{Host, Timed};
use gridvault_protocol::{
    SLOTS,
    checkpoint::Children,
    detector::timeouts::LATE,
    manifest::{Link, Manifest, Record},
    map::{Position, Supernode},
    state::{Recount, State, TrailChange},
};
use gridvault_wire::{
    Fault,
    control::LastAcknowledged,
    peer::{Fragments, Shard},
};
use tokio::sync::watch;

use super::{peers::Peers, pins::Pins};
use crate::{
    Node,
    local_map::LocalMap,
    peer::Peer,
    wait::{first_where, within},
};

/// How long a request waits for a term that is still opening, before its gateway is told to try again.
pub const OPENING_TIMEOUT: Duration = Duration::from_millis(500);
/// Writers wait while the child of a split counts its blocks, so the count is divided into 16 parts that run in
/// parallel.
const RECOUNT_BITS: u32 = 4;

pub struct Chain {
    host: Arc<dyn Host>,
    map: Arc<LocalMap>,
    /// The supernode as it was when the term began. Since then, the map can have changed only its slots'
    /// `previous_owners` and `absent_owner`.
    pub supernode: Supernode,
    /// The leader's own disk, which is one of the 12 peers. The state is loaded from it, and the children of pointer
    /// blocks are read from it.
    pub disk: Arc<Peer>,
    pub peers: Peers,
    pub pins: Pins,
    weakening_bytes: AtomicU64,
    snapshot: watch::Sender<Option<Snapshot>>,
}

/// The state at one position of the chain. A node that also leads the next term starts it from its last snapshot.
#[derive(Clone)]
pub struct Snapshot {
    pub state: Arc<State>,
    /// Whether the term is open: its first batch is acknowledged, and so is every batch in `state`.
    ///
    /// Until then, `state` is the end of the previous term, which the map has made final, plus that first batch. Any
    /// leader would write a first batch with the same effect, so the state is safe for lookups, repairs and releases.
    pub open: bool,
}

fn weakened_bytes(record: &Record) -> u64 {
    let Record::Moved(moves) = record else { return 0 };
    let weakened = moves.iter().filter(|(_, from, to)| to.payload.fragments_needed() > from.payload.fragments_needed());
    weakened.map(|(_, _, to)| u64::from(to.payload.compressed_bytes)).sum()
}

impl Chain {
    pub fn new(node: &Node, disk: Arc<Peer>, supernode: Supernode) -> Self {
        Self {
            host: node.host.clone(),
            map: node.map.clone(),
            peers: Peers::new(node, &supernode),
            supernode,
            disk,
            pins: Pins::default(),
            weakening_bytes: AtomicU64::new(0),
            snapshot: watch::Sender::new(None),
        }
    }

    /// Opens the term: has all 12 peers join it, loads the state, and commits the term's first batch. `before` is the
    /// last snapshot of the previous term, if this node led that term too.
    pub async fn open(&self, before: Option<Snapshot>) -> Result<Arc<State>, Fault> {
        let _timed = Timed::begin("opening a term", "");
        let (joined, loaded) = tokio::join!(biased; self.peers.join_all(), self.load(before));
        let (state, first) = loaded?;
        joined?;
        self.append(&first, None, Pace::Prompt).await?;
        self.publish(state.clone());
        Ok(state)
    }

    /// Returns once the batch is acknowledged: it is durable on all 12 peers (R4), and no fence has reached this
    /// leader's own disk (R5).
    pub async fn append(
        &self,
        manifest: &Manifest,
        fragments: Option<[Fragments; SLOTS]>,
        pace: Pace,
    ) -> Result<(), Fault> {
        self.weakening_bytes.fetch_add(manifest.records.iter().map(weakened_bytes).sum(), SeqCst);
        self.disk.children.note_batch(self.supernode.prefix, manifest);
        self.peers.append_to_all(manifest, fragments, pace).await?;
        self.disk.terms.acknowledge(self.supernode.prefix, manifest.link.position)
    }

    /// Makes `state` visible to readers. Every batch in it must be acknowledged (R2).
    pub fn publish(&self, state: Arc<State>) {
        self.snapshot.send_replace(Some(Snapshot { state, open: true }));
        self.weakening_bytes.store(0, SeqCst);
    }

    /// The size of the blocks that the batch in flight converts to 9+3. The next term may keep it even if it fails (R5).
    pub fn weakening_bytes(&self) -> u64 {
        self.weakening_bytes.load(SeqCst)
    }

    /// Loads and publishes the state with which the term begins, and returns it with the term's first batch.
    async fn load(&self, before: Option<Snapshot>) -> Result<(Arc<State>, Manifest), Fault> {
        let Supernode { prefix, term, start, leader, ref slots, .. } = self.supernode;
        let shard = self.peers.joined(leader).await?;
        let saw_it_acknowledged = before.as_ref().is_some_and(|before| before.open && before.state.position == start);
        let known = before.map(|before| Arc::unwrap_or_clone(before.state));
        let loaded = self.disk.state_reader.load_state(shard, start, known).await;
        let mut state = loaded.inspect_err(|fault| self.peers.mark_broken(fault))?;

        // Unless the last batch of the previous term is known to have been acknowledged, its blocks count as damaged (R6).
        let previous_acknowledged =
            saw_it_acknowledged || (state.index.has_tail() && self.last_reported().await == Some(start));
        let peers = Box::new(slots.each_ref().map(|slot| slot.owner));
        let link = Link { position: Position::first_of(term), previous: start };
        let mut first = Manifest { link, records: vec![Record::BeginTerm { prefix, peers, previous_acknowledged }] };
        let map = self.map.current()?;
        first.records.extend(map.abandonments.first_records(&self.supernode, map.collection.epoch));
        let has_nothing_to_carry_over = !state.trails.are_carried_over && state.roots.keeping().next().is_none();
        let carried_over = has_nothing_to_carry_over.then_some(Record::Trail(TrailChange::CarriedOver));
        let recall = (!state.roots.jobs.are_recalled).then_some(Record::RecallJobs);
        // These go first, since only a `BeginTerm` that ends its batch puts the previous batch in doubt (R6).
        first.records.splice(..0, recall.into_iter().chain(carried_over));
        let recount = |part| {
            let index = state.index.clone();
            self.host.compute(move || index.recount(part))
        };
        let parts = if prefix == state.prefix { Vec::new() } else { prefix.parts(RECOUNT_BITS) };
        let parts = join_all(parts.into_iter().map(recount)).await;
        let apply = move || {
            state.apply_recounted(&first, parts.into_iter().reduce(Recount::and));
            (Arc::new(state), first)
        };
        let (state, first) = self.host.compute(apply).await;
        self.snapshot.send_replace(Some(Snapshot { state: state.clone(), open: false }));
        Ok((state, first))
    }

    /// The last batch that a leader has reported to the coordinators as acknowledged, if one of them answers at once.
    async fn last_reported(&self) -> Option<Position> {
        let request = LastAcknowledged { grid: self.map.current().ok()?.grid, prefix: self.supernode.prefix };
        let coordinators = &self.peers.coordinators;
        coordinators.ask_active(&request, coordinators.stretched(LATE)).await.ok()?
    }

    /// The published state. `None` until it has been loaded.
    pub fn snapshot(&self) -> Option<Snapshot> {
        self.snapshot.borrow().clone()
    }

    /// The current snapshot if it passes `test`, or else the first that does.
    pub async fn snapshot_where(&self, test: impl Fn(&Snapshot) -> bool) -> Snapshot {
        first_where(&self.snapshot, test).await
    }

    /// The state for reads, which a term serves even before all 12 peers have joined it.
    pub async fn state(&self) -> Result<Arc<State>, Fault> {
        Ok(within(OPENING_TIMEOUT, "the leader to load its state", self.snapshot_where(|_| true)).await?.state)
    }

    /// A state that has every root acknowledged before the call, by this leader or by any other. Nine peers confirm the
    /// term, since this leader may have been deposed without knowing it (R7).
    pub async fn confirmed_state(&self) -> Result<Arc<State>, Fault> {
        let state = self.state().await?;
        self.peers.confirm().await?;
        Ok(state)
    }

    /// The supernode as the map has it now. Fails if the term has ended.
    pub fn in_map(&self) -> Result<Supernode, Fault> {
        let (map, ours) = (self.map.current()?, &self.supernode);
        map.supernodes.get(&ours.prefix).filter(|mapped| mapped.term == ours.term).cloned().ok_or(Fault::Fenced)
    }

    /// The shard on the disk that this leader leads from.
    pub fn own_shard(&self) -> Shard {
        self.peers.shards[usize::from(self.supernode.leader) % SLOTS]
    }

    /// Reads the children of pointer blocks from this leader's own disk, for a round.
    pub async fn children(&self, addresses: &[Address]) -> Result<Vec<Option<Children>>, Fault> {
        if addresses.is_empty() {
            return Ok(Vec::new());
        }
        let children = self.disk.children.for_a_round(self.own_shard(), addresses).await;
        children.map_err(|fault| self.failed_to_read(fault))
    }

    /// Turns an error of the leader's own disk into a retryable error, since other peers can still answer. A disk that
    /// cannot read its log has dropped the log and left the term, so the term is broken.
    pub fn failed_to_read(&self, fault: Fault) -> Fault {
        match fault {
            Fault::Disk(_) => self.peers.mark_broken(&fault),
            Fault::Refused(Error::Overloaded) => return fault,
            _ => {}
        }
        Fault::NotNow(format!("the leader cannot read its own disk: {fault}"))
    }
}
