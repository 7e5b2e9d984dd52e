//! Putting one batch together: what goes into it, whether the disks have room, and where its blocks come to lie.

use std::collections::BTreeSet;

use gridvault_api::Error;
use gridvault_block::{Address, Epoch, Origin};
use gridvault_protocol::{
    SLOTS,
    erasure::Encoded,
    frame,
    limits::Limits,
    manifest::{ContainerId, Location, MAX_CONTAINER_BLOCKS, Record, Shape},
    state::{Outcome, Roots, State},
};
use gridvault_wire::{Fault, peer::Fragments};

use super::Leader;

/// A batch this large gains little by waiting for the beat.
const WORTHWHILE_BYTES: usize = 4 << 20;
/// A record costs a leader about as much time as this many bytes of a block. Without it, a batch of tiny blocks would
/// take a second.
const RECORD_WEIGHT: usize = 1024;
/// A block's record is no longer than this, besides its children.
const BLOCK_RECORD_BYTES: u64 = 128;

pub enum Item {
    Record(Record),
    /// Becomes a touch if the block is stored by the time that its turn comes.
    Block {
        address: Address,
        shape: Shape,
        oldest_receipt: Option<Epoch>,
        encoded: Encoded,
        origin: Origin,
    },
}

impl Item {
    /// What it adds to a batch before erasure coding, and never less than it adds to the manifest (R19).
    pub fn weight(&self) -> usize {
        RECORD_WEIGHT
            + match self {
                Self::Block { shape, encoded, .. } => {
                    encoded.payload.compressed_bytes as usize + 32 * shape.children().len()
                }
                Self::Record(record) => frame::body_bytes(record),
            }
    }

    /// The room that it needs on each disk. All may pass through the journal, and so counts twice. A record counts once
    /// more, for the room that a disk keeps free for its next checkpoint.
    fn disk_bytes(&self) -> u64 {
        let Self::Block { shape, encoded, .. } = self else { return 0 };
        2 * u64::from(encoded.payload.fragment_bytes()) + 3 * (BLOCK_RECORD_BYTES + 32 * shape.children().len() as u64)
    }
}

#[derive(Default)]
pub struct Batch {
    pub weight: usize,
    records: Vec<Record>,
    blocks: Vec<(Location, Encoded)>,
    addresses: BTreeSet<Address>,
    disk_bytes: u64,
    /// The roots as its records will leave them, if it has any root requests.
    roots: Option<Roots>,
}

impl Batch {
    pub fn is_complete(&self, limits: &Limits) -> bool {
        // A block that followed this in its batch would open the same container again.
        self.weight >= limits.batch_bytes || matches!(self.records.last(), Some(Record::CloseContainer))
    }

    pub fn is_worthwhile(&self) -> bool {
        self.weight >= WORTHWHILE_BYTES
    }

    /// Its records, and each slot's fragments if it has blocks.
    pub fn into_parts(self) -> (Vec<Record>, Option<[Fragments; SLOTS]>) {
        let fragments = self.blocks.first().map(|&(Location { container, offset, .. }, _)| {
            std::array::from_fn(|slot| {
                let fragments: Vec<_> = self.blocks.iter().map(|(_, encoded)| encoded.fragment(slot)).collect();
                Fragments { container, offset, bytes: fragments.concat().into() }
            })
        });
        (self.records, fragments)
    }
}

impl Leader {
    /// R13: thousands of blocks may have been let in before a disk said that it was nearly full.
    pub(super) fn find_room(&self, batch: &mut Batch, state: &State, items: &[Item]) -> bool {
        let disk_bytes = batch.disk_bytes + items.iter().map(Item::disk_bytes).sum::<u64>();
        let is_new = |item: &Item| matches!(item, Item::Block { address, .. } if !self.is_sound(state, address));
        // Every leader on a disk is told the same figure, and all send on the same beat.
        let sharers =
            self.map.current().map_or(1, |map| (map.supernodes.len() * SLOTS).div_ceil(map.nodes.len().max(1)));
        let share = self.peers.spare_bytes() / if batch.disk_bytes == 0 { 1 } else { sharers.max(1) as u64 };
        if disk_bytes > share {
            return !items.iter().any(is_new);
        }
        batch.disk_bytes = disk_bytes;
        true
    }

    /// Screens a root request again, as its turn comes: thousands may have passed against the same acknowledged state.
    pub(super) fn screen_root(&self, batch: &mut Batch, state: &State, items: &[Item]) -> Result<(), Fault> {
        let [Item::Record(Record::Root { request, stamp })] = items else { return Ok(()) };
        let roots = batch.roots.as_ref().unwrap_or(&state.roots);
        let screened = roots.screen(request, stamp, state.epoch(), self.peers.any_full());
        batch.roots = Some(screened.map_err(|outcome| match *outcome {
            Outcome::Refused(error) if error.is_retryable() => error.into(),
            Outcome::Expired => Error::Expired.into(),
            // Its answer may rest on this very batch, and so cannot be given yet (R2).
            _ => Fault::NotNow("another copy of the request is being written".into()),
        })?);
        Ok(())
    }

    /// Adds one record, and returns where the item's fragments go if they are needed.
    pub(super) fn add(&self, batch: &mut Batch, state: &State, item: Item) -> Option<Location> {
        let (record, location) = match item {
            Item::Record(record) => (record, None),
            Item::Block { address, oldest_receipt, .. }
                if self.is_sound(state, &address) || !batch.addresses.insert(address) =>
            {
                (Record::Touch { address, oldest_receipt }, None)
            }
            Item::Block { address, shape, oldest_receipt, encoded, origin } => {
                let (container, offset) = match batch.blocks.last() {
                    Some((last, _)) => (last.container, last.end()),
                    None => self.place(state),
                };
                let location = Location { container, offset, payload: encoded.payload, origin };
                batch.blocks.push((location, encoded));
                (Record::Block { address, shape, location, oldest_receipt }, Some(location))
            }
        };
        batch.records.push(record);
        location
    }

    /// Where a batch's first block goes. All its blocks go into one container.
    fn place(&self, state: &State) -> (ContainerId, u32) {
        let limit = self.map.current().map_or(0, |map| map.settings.container_length());
        match state.index.open_container() {
            Some((id, open)) if open.length < limit && open.blocks < MAX_CONTAINER_BLOCKS => (id, open.length),
            _ => (self.pins.new_container(self.supernode.term), 0),
        }
    }
}

#[cfg(test)]
mod tests {
    use gridvault_api::{
        Amendment, MAX_ADDRESSES, MAX_KEY_BYTES, MAX_METADATA_BYTES, MAX_WRITE_BYTES, RequestId, RootRequest, Version,
    };
    use gridvault_block::{Compressed, MAX_DATA_BYTES};
    use gridvault_protocol::{
        limits::{BATCH_BYTES, MAX_PROPOSAL_BYTES},
        map::Term,
    };

    use super::*;

    #[test]
    fn r19_an_amendment_weighs_no_less_than_it_adds_to_the_manifest() {
        let annotation = bytes::Bytes::from(vec![7; MAX_METADATA_BYTES]);
        let (version, was) = (Version(1), annotation.clone());
        let amend = Some(Amendment { version, was, was_held_until_ms: None, annotation, held_until_ms: 0 });
        let key = "k".repeat(MAX_KEY_BYTES).parse().unwrap();
        let request = RootRequest { amend, ..RootRequest::blank(RequestId([0; 16]), Epoch(1), key) };
        let record = Record::Root { request: request.into(), stamp: Default::default() };
        assert!(frame::encode(&record).len() <= Item::Record(record).weight());
    }

    #[test]
    fn r19_the_largest_write_and_the_largest_rewrite_are_never_refused() {
        const { assert!(MAX_WRITE_BYTES + MAX_ADDRESSES * RECORD_WEIGHT <= MAX_PROPOSAL_BYTES) };
        let into = ContainerId { term: Term(u64::MAX), number: u32::MAX };
        let payload = Encoded::new(&Compressed::raw(vec![0; MAX_DATA_BYTES].into())).payload;
        let copy = (Address([0; 32]), Location { container: into, offset: u32::MAX, payload, origin: Origin(0) });
        // A container that is just short of its limit takes one more batch.
        let blocks = MAX_CONTAINER_BLOCKS as usize + (BATCH_BYTES + MAX_PROPOSAL_BYTES) / RECORD_WEIGHT;
        assert!(Item::Record(Record::Rewrite { into, copies: vec![copy; blocks] }).weight() <= MAX_PROPOSAL_BYTES);
    }
}
