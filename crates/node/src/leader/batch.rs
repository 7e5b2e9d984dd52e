//! Building one batch: its records, the disk space that it needs, and where in a container its new blocks go.

use std::collections::BTreeMap;

use gridvault_api::{Error, RootRequest};
use gridvault_block::{Address, Domain, Epoch, Subtree};
use gridvault_protocol::{
    SLOTS,
    erasure::Encoded,
    frame,
    limits::Limits,
    manifest::{ContainerId, Location, MAX_CONTAINER_BLOCKS, Record, Shape},
    state::{Offer, Outcome, Roots, Stamp, State},
};
use gridvault_wire::{Fault, peer::Fragments};

use super::{chain::Chain, reach::Reach};
use crate::local_map::LocalMap;

/// A record costs a leader about as much time as this many bytes of a block. If records weighed nothing, a batch of
/// tiny blocks would take a second.
const RECORD_WEIGHT: usize = 1024;
/// A block's record is no longer than this, besides its children.
const BLOCK_RECORD_BYTES: u64 = 128;

/// An item of a proposal. Each becomes one record of a batch, but equal touches share theirs.
pub enum Item {
    Record(Record),
    /// A proposal by itself. See [`BatchBuilder::decide_root`].
    Root {
        request: Box<RootRequest>,
        stamp: Stamp,
    },
    /// A verified, erasure-coded block. It becomes a mere touch if the block is already stored when its turn comes.
    Block {
        address: Address,
        shape: Shape,
        oldest_receipt: Option<Epoch>,
        /// The children that have no receipts.
        unproven: Vec<Address>,
        encoded: Encoded,
    },
}

impl Item {
    /// The bytes that this item adds to a batch before erasure coding. Never less than it adds to the manifest, so that
    /// limiting the weight keeps the manifest readable (R19).
    pub fn weight(&self) -> usize {
        RECORD_WEIGHT
            + match self {
                Self::Block { shape, encoded, .. } => {
                    encoded.payload.compressed_bytes as usize + Shape::MAX_CHILD_BYTES * shape.children().len()
                }
                Self::Record(record) => frame::body_bytes(record),
                // This counts only in the queue. The batch weighs the decision.
                Self::Root { request, .. } => request.variable_bytes(),
            }
    }

    /// About what this item adds to the log.
    pub fn log_bytes(&self) -> u64 {
        let payload_bytes = if let Self::Block { encoded, .. } = self { encoded.payload.compressed_bytes } else { 0 };
        BLOCK_RECORD_BYTES + (self.weight() - RECORD_WEIGHT) as u64 - u64::from(payload_bytes)
    }

    /// The space that this item needs on each disk. Everything may pass through the journal (the write-ahead log), and
    /// so counts twice. A record counts once more, for the space that a disk keeps free for its next checkpoint.
    fn disk_bytes(&self) -> u64 {
        let Self::Block { shape, encoded, .. } = self else { return 0 };
        let record_bytes = BLOCK_RECORD_BYTES + (Shape::MAX_CHILD_BYTES * shape.children().len()) as u64;
        2 * u64::from(encoded.payload.fragment_bytes()) + 3 * record_bytes
    }
}

/// What has become of an item in a batch.
pub struct Added {
    /// The index of the record whose outcome is the item's.
    pub record: usize,
    /// Of a block: its address, and the location of its fragments unless it is a duplicate.
    pub block: Option<(Address, Option<Location>)>,
}

pub struct Batch {
    pub records: Vec<Record>,
    /// Each slot's fragments, if the batch has new blocks.
    pub fragments: Option<[Fragments; SLOTS]>,
}

pub struct BatchBuilder<'a> {
    map: &'a LocalMap,
    chain: &'a Chain,
    reach: &'a Reach,
    /// The acknowledged state that the batch will follow.
    state: &'a State,
    pub weight: usize,
    records: Vec<Record>,
    blocks: Vec<(Location, Encoded)>,
    /// The blocks that this batch stores, and whether each has any fragments.
    addresses: BTreeMap<Address, bool>,
    /// The index of each touch among the records.
    touches: BTreeMap<(Address, Option<Epoch>), usize>,
    disk_bytes: u64,
    /// The roots as they will be after this batch, if it has any root requests.
    roots: Option<Roots>,
}

impl<'a> BatchBuilder<'a> {
    pub fn new(map: &'a LocalMap, chain: &'a Chain, reach: &'a Reach, state: &'a State) -> Self {
        Self {
            map,
            chain,
            reach,
            state,
            weight: 0,
            records: Vec::new(),
            blocks: Vec::new(),
            addresses: BTreeMap::new(),
            touches: BTreeMap::new(),
            disk_bytes: 0,
            roots: None,
        }
    }

    pub fn is_complete(&self, limits: &Limits) -> bool {
        // A block that followed `CloseContainer` in the same batch would open the container again.
        let ends_a_batch = |it: &Record| matches!(it, Record::CloseContainer) || it.outdates_decisions();
        self.weight >= limits.batch_bytes || self.records.last().is_some_and(ends_a_batch)
    }

    /// Reserves disk space in this batch for the items, and returns whether they may be added.
    ///
    /// A full disk refuses only blocks that are new, or that garbage collection is about to free (R13). Writes are
    /// checked on arrival too, but thousands may have passed that check before a disk reported that it was nearly full.
    pub fn reserve_space(&mut self, items: &[Item]) -> bool {
        let disk_bytes = self.disk_bytes + items.iter().map(Item::disk_bytes).sum::<u64>();
        let is_hit = |address: &Address| matches!(self.reach.offer(self.state, Domain::ANY, address), Offer::Hit(_));
        let is_new = |item: &Item| matches!(item, Item::Block { address, .. } if !is_hit(address));
        // All the leaders that use a disk see the same free space and send at the same moment, so each takes only its
        // share. The first blocks of a batch may use all the space, or a large write might never fit.
        let sharers =
            self.map.current().map_or(1, |map| (map.supernodes.len() * SLOTS).div_ceil(map.nodes.len().max(1)));
        let share = self.chain.peers.spare_bytes() / if self.disk_bytes == 0 { 1 } else { sharers.max(1) as u64 };
        if disk_bytes > share {
            return !items.iter().any(is_new);
        }
        self.disk_bytes = disk_bytes;
        true
    }

    /// Turns a root request into the record of its decision, which goes by the roots as this batch will leave them. The
    /// record must be added next. Thousands of requests may have passed the check on arrival against the same acknowledged
    /// state.
    pub fn decide_root(&mut self, items: &mut [Item]) -> Result<(), Fault> {
        let [Item::Root { request, stamp }] = items else { return Ok(()) };
        let roots = self.roots.as_ref().unwrap_or(&self.state.roots);
        let decided = roots.decide(request, stamp, self.state.epoch(), self.chain.peers.any_full());
        let (decision, roots) = decided.map_err(|outcome| match *outcome {
            Outcome::Refused(error) if error.is_retryable() || error == Error::NeverApplied => error.into(),
            Outcome::Expired => Error::Expired.into(),
            // The answer may depend on this very batch, which is not durable yet (R2).
            _ => Fault::NotNow("another copy of the request is being written".into()),
        })?;
        (items[0], self.roots) = (Item::Record(Record::Root(decision.into())), Some(roots));
        Ok(())
    }

    /// R1: whether a block will be readable wherever this batch's manifest survives. Its fragments may not survive (R6).
    fn comes_with_the_manifest(&self, block: &Address) -> bool {
        match self.state.index.get(block) {
            Some(kept) => self.reach.is_sound(self.state, block) || kept.location.payload.compressed_bytes == 0,
            None => self.addresses.get(block).is_some_and(|has_fragments| !has_fragments),
        }
    }

    /// Adds the item's record, unless it is a touch that the batch has already. Returns `None`, and adds nothing, for a
    /// parent that has to wait until its child is stored.
    pub fn add(&mut self, item: Item) -> Option<Added> {
        let (record, block) = match item {
            Item::Record(record) => (record, None),
            Item::Root { .. } => unreachable!("a root request is decided before it is added"),
            Item::Block { unproven, .. } if !unproven.iter().all(|child| self.comes_with_the_manifest(child)) => {
                gridvault_protocol::mark("a parent that waits for its child's acknowledgement");
                return None;
            }
            // The end of an epoch ends a batch, so the touch of a block that has expired is refused, and stores nothing.
            Item::Block { address, oldest_receipt, .. }
                if !self.state.honours(oldest_receipt)
                    || self.reach.is_sound(self.state, &address)
                    || self.addresses.contains_key(&address) =>
            {
                (Record::Touch { address, oldest_receipt }, Some((address, None)))
            }
            Item::Block { address, shape, oldest_receipt, encoded, .. } => {
                self.addresses.insert(address, encoded.payload.compressed_bytes > 0);
                let (container, offset) = match self.blocks.last() {
                    Some((last, _)) => (last.container, last.end()),
                    None => self.place(),
                };
                let location = Location { container, offset, payload: encoded.payload };
                self.blocks.push((location, encoded));
                (Record::Block { address, shape, location, oldest_receipt }, Some((address, Some(location))))
            }
        };
        let mut index = self.records.len();
        if let Record::Touch { address, oldest_receipt } = record {
            index = *self.touches.entry((address, oldest_receipt)).or_insert(index);
        }
        if index == self.records.len() {
            self.records.push(record);
        }
        Some(Added { record: index, block })
    }

    /// Chooses the container and the offset for a batch's first block. The batch's other blocks follow it there.
    fn place(&self) -> (ContainerId, u32) {
        let limit = self.map.current().map_or(0, |map| map.settings.container_length());
        match self.state.index.open_container() {
            Some((id, open)) if open.length < limit && open.blocks < MAX_CONTAINER_BLOCKS => (id, open.length),
            _ => (self.chain.pins.new_container(self.chain.supernode.term), 0),
        }
    }

    pub fn finish(self) -> Batch {
        let fragments = self.blocks.first().map(|&(Location { container, offset, .. }, _)| {
            let blocks = Vec::from_iter(self.blocks.iter().map(|(_, encoded)| encoded));
            std::array::from_fn(|slot| Fragments { container, offset, bytes: Encoded::row(&blocks, slot) })
        });
        Batch { records: self.records, fragments }
    }
}

/// How many records of each kind a batch has, and their fragments' bytes before coding. It is for the log.
pub fn contents(records: &[Record]) -> BTreeMap<&'static str, u64> {
    let mut counts = BTreeMap::new();
    for record in records {
        let kind = match record {
            Record::Block { shape, location, .. } => {
                *counts.entry("bytes").or_default() += u64::from(location.payload.compressed_bytes);
                match shape.subtree.height {
                    _ if shape.subtree == Subtree::LIST => "lists",
                    height if !height.is_leaf() => "pointers",
                    height if height.has_deltas() => "deltas",
                    _ => "leaves",
                }
            }
            Record::Touch { .. } => "touches",
            record if record.is_a_decision() => "roots",
            Record::Hint { .. } => "hints",
            Record::Job { .. } => "jobs",
            _ => "others",
        };
        *counts.entry(kind).or_default() += 1;
    }
    counts
}

#[cfg(test)]
mod tests {
    use gridvault_api::{MAX_ADDRESSES, MAX_WRITE_BYTES};
    use gridvault_block::{Compressed, MAX_DATA_BYTES};
    use gridvault_protocol::{
        limits::{BATCH_BYTES, MAX_PROPOSAL_BYTES},
        map::Term,
    };

    use super::*;

    #[test]
    fn r19_the_largest_write_and_the_largest_rewrite_are_never_refused() {
        const { assert!(MAX_WRITE_BYTES + MAX_ADDRESSES * RECORD_WEIGHT <= MAX_PROPOSAL_BYTES) };
        let into = ContainerId { term: Term(u64::MAX), number: u32::MAX };
        let payload = Encoded::new(&Compressed::raw(vec![0; MAX_DATA_BYTES].into()), Default::default()).payload;
        let copy = (Address([0; 32]), Location { container: into, offset: u32::MAX, payload });
        // A container that is just short of its limit takes one more batch.
        let blocks = MAX_CONTAINER_BLOCKS as usize + (BATCH_BYTES + MAX_PROPOSAL_BYTES) / RECORD_WEIGHT;
        assert!(Item::Record(Record::Rewrite { into, copies: vec![copy; blocks] }).weight() <= MAX_PROPOSAL_BYTES);
        assert!(Item::Record(Record::Moved(vec![(copy.0, copy.1, copy.1); blocks])).weight() <= MAX_PROPOSAL_BYTES);
    }
}
