//! The deduplication index: which blocks a supernode has, where they are stored, and which of them are damaged.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
};

use gridvault_api::Parity;
use gridvault_block::Address;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Container, Entry, EpochState, Outcome, Recount, Segments, Touches, filtered, sums::Sums, table::Table};
use crate::{
    manifest::{ContainerId, Location, PossibleHolders, RefCount, Shape},
    prefix::Prefix,
    usage::{Amounts, Tally, weakest_parity},
};

/// The approximate size in a checkpoint of `entries` index entries and `children` child pointers.
pub fn index_bytes(entries: u64, children: u64) -> u64 {
    const ENTRY_BYTES: u64 = 56;
    const CHILD_BYTES: u64 = 36;
    entries.saturating_mul(ENTRY_BYTES).saturating_add(children.saturating_mul(CHILD_BYTES))
}

/// Why a block may not be on all 12 peers. A damaged block is counted and read like any other, but is reported missing
/// to writers, so that they upload it again (R6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Damage {
    /// The block's batch was the last of a term. It may never have reached all 12 peers or been acknowledged.
    Unconfirmed,
    /// The block was once complete, or is presumed to have been, and has been found with fewer than 9 fragments.
    Lost,
    /// An unconfirmed block that could not be read although at most three of its holders were away, and so was most
    /// likely never acknowledged. No holder that fails or is given up later makes it count as lost.
    Unacknowledged,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    entries: Table,
    /// The containers in use. A closed container is removed when its last block goes, and never comes back.
    #[serde(deserialize_with = "super::read_map")]
    pub(super) containers: OrdMap<ContainerId, Container>,
    open: Option<ContainerId>,
    #[serde(deserialize_with = "super::read_map")]
    pub(super) damaged: OrdMap<Address, Damage>,
    /// Those of the lost blocks that may never have been complete. A checkpoint has them only as rows.
    #[serde(skip)]
    pub(super) presumed_lost: OrdMap<Address, PossibleHolders>,
    tail: Option<Tail>,
    sums: Sums,
    #[serde(skip)]
    pub(crate) usage: Tally,
}

/// The blocks that the last batch added. The next batch tells whether they were acknowledged (R6).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Tail {
    container: ContainerId,
    offset: u32,
    blocks: imbl::Vector<Address>,
}

impl Index {
    #[inline]
    pub fn get(&self, address: &Address) -> Option<Entry> {
        self.entries.get(address)
    }

    pub fn range(&self, addresses: impl RangeBounds<Address>) -> impl Iterator<Item = (Address, Entry)> {
        self.entries.range(addresses)
    }

    /// The blocks whose touches satisfy `when`.
    pub fn touched(&self, when: fn(Touches) -> bool) -> impl Iterator<Item = (Address, Entry)> {
        self.entries.marked().filter(move |(_, entry)| when(entry.touched))
    }

    pub fn len(&self) -> usize {
        self.sums.blocks as usize
    }

    pub fn is_empty(&self) -> bool {
        self.sums.blocks == 0
    }

    /// The memory that the entries take.
    pub fn memory_bytes(&self) -> usize {
        self.entries.memory_bytes()
    }

    /// For each page of entries, the leading address bits at which it begins, and its size.
    pub(crate) fn pages(&self) -> impl Iterator<Item = (u64, u64)> {
        self.entries.pages()
    }

    pub fn epoch_state(&self) -> EpochState {
        self.entries.epoch_state()
    }

    /// Adds entries read from a checkpoint, which stores them apart from the rest of the state.
    pub fn restore(&mut self, segments: Segments) {
        self.usage.absorb(&segments.usage);
        self.entries.add(segments);
    }

    pub fn containers(&self) -> &OrdMap<ContainerId, Container> {
        &self.containers
    }

    /// The container that the last blocks went into, unless it has been closed.
    pub fn open_container(&self) -> Option<(ContainerId, Container)> {
        self.open.and_then(|id| Some((id, *self.containers.get(&id)?)))
    }

    pub fn damage(&self, address: &Address) -> Option<Damage> {
        self.damaged.get(address).copied()
    }

    pub fn damaged(&self) -> impl Iterator<Item = (Address, Damage, Entry)> {
        self.damaged.iter().filter_map(|(address, damage)| Some((*address, *damage, self.get(address)?)))
    }

    /// The blocks that are recorded as lost, lists included.
    pub fn lost(&self) -> impl Iterator<Item = Entry> {
        self.damaged().filter(|(_, damage, _)| *damage == Damage::Lost).map(|(.., entry)| entry)
    }

    /// The lost blocks that a restore may need, which are all but the lists.
    pub fn losses(&self) -> impl Iterator<Item = Entry> {
        self.lost().filter(|entry| !entry.shape.is_list())
    }

    /// The containers that have a lost block or a lost list. A rewrite would not free them, so they get none (R20).
    pub fn containers_with_lost_blocks(&self) -> BTreeSet<ContainerId> {
        self.lost().map(|entry| entry.location.container).collect()
    }

    /// See [`crate::manifest::Record::PresumedLost`].
    pub fn presumed_lost(&self) -> impl Iterator<Item = (Address, Location, &PossibleHolders)> {
        let locate = |(address, possible_holders): (&Address, _)| {
            Some((*address, self.get(address)?.location, possible_holders))
        };
        self.presumed_lost.iter().filter_map(locate)
    }

    /// Whether a term that ended here would leave blocks unconfirmed.
    pub fn has_tail(&self) -> bool {
        self.tail.is_some()
    }

    pub fn compressed_bytes(&self) -> u64 {
        self.sums.compressed_bytes
    }

    /// The part of [`Self::compressed_bytes`] that is coded 8+4.
    pub fn parity_four_bytes(&self) -> u64 {
        self.usage.total().parity_four_bytes
    }

    /// The least parity of any block that has data.
    pub fn weakest_parity(&self) -> Option<Parity> {
        weakest_parity(self.compressed_bytes(), self.parity_four_bytes())
    }

    /// See [`index_bytes`].
    pub fn bytes(&self) -> u64 {
        index_bytes(self.sums.blocks, self.sums.children)
    }

    pub fn condemned_bytes(&self) -> u64 {
        self.sums.condemned_bytes()
    }

    pub(super) fn begin_batch(&mut self, previous_in_doubt: bool) {
        self.entries.compact_one();
        if let Some(tail) = self.tail.take().filter(|_| previous_in_doubt) {
            crate::mark("an unconfirmed batch");
            if let Some(container) = self.containers.get_mut(&tail.container) {
                // A peer that never got the batch has a shorter file, and still holds all that is not damaged.
                container.length = tail.offset;
            }
            self.damaged.extend(tail.blocks.into_iter().map(|address| (address, Damage::Unconfirmed)));
        }
    }

    /// Notes that the present batch has put fragments at `location`, whether or not they come to be used.
    pub(super) fn extend(&mut self, location: Location) {
        let Location { container, offset, .. } = location;
        if self.open != Some(container) {
            self.close();
            self.open = Some(container);
        }
        self.tail.get_or_insert_with(|| Tail { container, offset, blocks: imbl::Vector::new() });
        self.extend_length(location);
    }

    /// Adds a new block, touched in the current epoch.
    pub(super) fn insert(&mut self, address: Address, shape: &Shape, location: Location) {
        if let Some(tail) = &mut self.tail {
            tail.blocks.push_back(address);
        }
        let (ref_count, touched) = (RefCount::default(), Touches::NOW);
        let entry = Entry { shape: shape.into(), location, ref_count, round_result: None, touched };
        self.add(&entry);
        self.entries.put(&[(address, entry)]);
    }

    /// Touches a block. Returns false if there is no such block.
    pub(super) fn touch(&mut self, address: Address) -> bool {
        let Some(mut entry) = self.get(&address) else { return false };
        if !std::mem::replace(&mut entry.touched.now, true) {
            self.entries.put(&[(address, entry)]);
        }
        true
    }

    pub(super) fn close(&mut self) {
        if let Some(closed) = self.open.take() {
            self.drop_if_empty(closed);
        }
    }

    /// Stores a round's reference counts, which take effect in the next epoch.
    pub(super) fn set_round_result(&mut self, ref_counts: &[(Address, RefCount)]) {
        let mut updated = Vec::with_capacity(ref_counts.len());
        for (address, ref_count) in ref_counts.iter().copied().collect::<BTreeMap<_, _>>() {
            let Some(old) = self.get(&address) else { continue };
            let new = Entry { round_result: Some(ref_count), ..old };
            self.sums.subtract(&old);
            self.sums.add(&new);
            updated.push((address, new));
        }
        self.entries.put(&updated);
    }

    pub(super) fn advance(&mut self, epoch_state: EpochState) {
        self.sums.advance();
        let mut entries = std::mem::take(&mut self.entries);
        entries.advance(epoch_state, |address, killed| {
            self.clear_damage(&address);
            self.subtract(&killed);
        });
        self.entries = entries;
    }

    /// Marks or clears damage. Skips copies that are no longer in use, since a block may have been killed or healed
    /// after it was checked.
    pub(super) fn set_damage(&mut self, copies: &[(Address, Location)], damage: Option<Damage>) {
        for &(address, location) in copies {
            match damage {
                _ if !self.lies_at(&address, location) => {}
                Some(damage) => {
                    self.clear_damage(&address);
                    self.damaged.insert(address, damage);
                }
                None => {
                    self.clear_damage(&address);
                    self.extend_length(location);
                }
            }
        }
    }

    pub(super) fn presume_lost(&mut self, copies: &[(Address, Location)], possible_holders: &PossibleHolders) {
        self.set_damage(copies, Some(Damage::Lost));
        for &(address, location) in copies {
            if self.lies_at(&address, location) {
                self.presumed_lost.insert(address, possible_holders.clone());
            }
        }
    }

    fn clear_damage(&mut self, address: &Address) {
        self.damaged.remove(address);
        self.presumed_lost.remove(address);
    }

    pub(super) fn heal(&mut self, address: Address, location: Location) -> Outcome {
        // A container that has left the table may have been deleted, and the new copy with it.
        if self.get(&address).is_none() || !self.containers.contains_key(&location.container) {
            return Outcome::Missing;
        }
        crate::mark("a healed block");
        self.relocate(address, location);
        Outcome::Done
    }

    /// Moves only the entries that still point at their source copies, so that a rewrite cannot undo a kill or a
    /// healing that came in between (R11).
    pub(super) fn rewrite(&mut self, moves: impl Iterator<Item = (Address, Location, Location)>) {
        let mut made = BTreeSet::new();
        for (address, from, to) in moves {
            made.insert(to.container);
            self.extend_length(to);
            if self.lies_at(&address, from) {
                self.relocate(address, to);
            } else {
                crate::mark("a kill during a rewrite");
            }
        }
        made.into_iter().for_each(|id| self.drop_if_empty(id));
    }

    /// Totals the blocks under `part`. This is the only step of a split that reads every entry, so parts can be counted
    /// in parallel and added up.
    pub fn recount(&self, part: Prefix) -> Recount {
        let mut recount = Recount::default();
        self.entries.narrowed(part).range(..).for_each(|(_, entry)| recount.add(&entry));
        recount
    }

    /// After a split, drops the blocks that are not under `prefix`. The containers keep their lengths, but count only
    /// the remaining blocks.
    pub(super) fn narrow(&mut self, prefix: Prefix, Recount { containers, sums, usage, has_round_result }: Recount) {
        let whole = std::mem::replace(self, Self { sums, usage, ..Self::default() });
        self.damaged = filtered(&whole.damaged, |address, _| prefix.contains(address));
        self.entries = whole.entries.narrowed(prefix);
        if has_round_result {
            crate::mark("a split that meets a round result");
        }
        self.presumed_lost = filtered(&whole.presumed_lost, |address, _| prefix.contains(address));
        let length = |id| whole.containers.get(&id).map_or(0, |container| container.length);
        self.containers = containers.into_iter().map(|(id, it)| (id, Container { length: length(id), ..it })).collect();
    }

    fn lies_at(&self, address: &Address, location: Location) -> bool {
        self.get(address).is_some_and(|entry| entry.location == location)
    }

    /// Points a block at a new copy, which must be on all 12 peers, and clears its damage.
    fn relocate(&mut self, address: Address, location: Location) {
        if let Some(old) = self.get(&address) {
            let new = Entry { location, ..old };
            self.add(&new);
            self.subtract(&old);
            self.entries.put(&[(address, new)]);
            self.clear_damage(&address);
        }
    }

    /// Extends the container's recorded length to cover `location`.
    fn extend_length(&mut self, location: Location) {
        let container = self.containers.entry(location.container).or_default();
        container.length = container.length.max(location.end());
    }

    fn add(&mut self, entry: &Entry) {
        self.containers.entry(entry.location.container).or_default().add_block(entry.location);
        self.sums.add(entry);
        self.usage.add(entry.shape.domain, Amounts::of_block(entry));
    }

    fn subtract(&mut self, entry: &Entry) {
        self.containers.entry(entry.location.container).or_default().remove_block(entry.location);
        self.sums.subtract(entry);
        self.usage.subtract(entry.shape.domain, Amounts::of_block(entry));
        self.drop_if_empty(entry.location.container);
    }

    fn drop_if_empty(&mut self, id: ContainerId) {
        if self.open != Some(id) && self.containers.get(&id).is_some_and(|container| container.blocks == 0) {
            self.containers.remove(&id);
        }
    }
}
