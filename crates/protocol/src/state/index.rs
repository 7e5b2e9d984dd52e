//! Which blocks a supernode has, where they lie, and which of them cannot be counted on.

use std::{collections::BTreeMap, ops::RangeBounds};

use gridvault_block::Address;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Calendar, Container, Entry, Outcome, Recount, Shards, Touches, filtered, sums::Sums, table::Table};
use crate::{
    manifest::{ContainerId, Location, RefCount, Shape, rewritten},
    prefix::Prefix,
};

/// Roughly what so many entries, and so many children of pointer blocks, take in a checkpoint.
pub fn index_bytes(entries: u64, children: u64) -> u64 {
    const ENTRY_BYTES: u64 = 56;
    entries.saturating_mul(ENTRY_BYTES).saturating_add(children.saturating_mul(size_of::<Address>() as u64))
}

/// R6: a damaged block is counted and read like any other, but is reported missing to writers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Damage {
    /// Its batch was the last of a term, and may never have reached all 12 peers, or been acknowledged.
    Unconfirmed,
    /// It was whole once, and has been found with fewer than 9 fragments.
    Lost,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Index {
    entries: Table,
    /// One leaves this table with its last block, unless it is open, and never comes back.
    #[serde(deserialize_with = "super::read_map")]
    containers: OrdMap<ContainerId, Container>,
    open: Option<ContainerId>,
    #[serde(deserialize_with = "super::read_map")]
    damaged: OrdMap<Address, Damage>,
    tail: Option<Tail>,
    sums: Sums,
}

/// What the last batch added, which is in doubt until another batch follows it.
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

    /// The blocks that were touched at some time that `when` picks.
    pub fn touched(&self, when: fn(Touches) -> bool) -> impl Iterator<Item = (Address, Entry)> {
        self.entries.marked().filter(move |(_, entry)| when(entry.touched))
    }

    pub fn len(&self) -> usize {
        self.sums.blocks as usize
    }

    pub fn is_empty(&self) -> bool {
        self.sums.blocks == 0
    }

    /// What the entries take.
    pub fn memory_bytes(&self) -> usize {
        self.entries.memory_bytes()
    }

    /// The leading bits at which each page of entries begins, and what the page takes.
    pub(crate) fn pages(&self) -> impl Iterator<Item = (u64, u64)> {
        self.entries.pages()
    }

    pub fn calendar(&self) -> Calendar {
        self.entries.calendar()
    }

    /// Gives the state that a checkpoint ends with some of its entries back.
    pub fn restore(&mut self, shards: Shards) {
        self.entries.add(shards);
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

    /// Whether a term that ended here would leave blocks unconfirmed.
    pub fn has_tail(&self) -> bool {
        self.tail.is_some()
    }

    pub fn compressed_bytes(&self) -> u64 {
        self.sums.compressed_bytes
    }

    /// See [`index_bytes`].
    pub fn bytes(&self) -> u64 {
        index_bytes(self.sums.blocks, self.sums.children)
    }

    pub fn condemned_bytes(&self) -> u64 {
        self.sums.condemned_bytes()
    }

    pub(super) fn begin_batch(&mut self, previous_in_doubt: bool) {
        self.entries.tidy_one();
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
        self.reach(location);
    }

    /// It begins as touched.
    pub(super) fn insert(&mut self, address: Address, shape: &Shape, location: Location) {
        if let Some(tail) = &mut self.tail {
            tail.blocks.push_back(address);
        }
        let (ref_count, touched) = (RefCount::default(), Touches::NOW);
        let entry = Entry { shape: shape.into(), location, ref_count, round_result: None, touched };
        self.add(&entry);
        self.entries.put(&[(address, entry)]);
    }

    /// False if there is no such block.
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

    /// Notes reference counts that take effect at the next advance.
    pub(super) fn judge(&mut self, ref_counts: &[(Address, RefCount)]) {
        let mut judged = Vec::with_capacity(ref_counts.len());
        for (address, ref_count) in ref_counts.iter().copied().collect::<BTreeMap<_, _>>() {
            let Some(old) = self.get(&address) else { continue };
            let new = Entry { round_result: Some(ref_count), ..old };
            self.sums.subtract(&old);
            self.sums.add(&new);
            judged.push((address, new));
        }
        self.entries.put(&judged);
    }

    pub(super) fn advance(&mut self, calendar: Calendar) {
        self.sums.advance();
        let mut entries = std::mem::take(&mut self.entries);
        entries.advance(calendar, |address, killed| {
            self.damaged.remove(&address);
            self.subtract(&killed);
        });
        self.entries = entries;
    }

    /// Only for copies that are still in use: a block may have been killed, or healed, since it was looked at.
    pub(super) fn set_damage(&mut self, copies: &[(Address, Location)], damage: Option<Damage>) {
        for &(address, location) in copies {
            match damage {
                _ if !self.lies_at(&address, location) => {}
                Some(damage) => drop(self.damaged.insert(address, damage)),
                None => {
                    self.damaged.remove(&address);
                    self.reach(location);
                }
            }
        }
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

    /// R11: moves the entries that still point at their sources, and never makes or removes one.
    pub(super) fn rewrite(&mut self, into: ContainerId, copies: &[(Address, Location)]) {
        for (address, from, to) in rewritten(into, copies) {
            self.reach(to);
            if self.lies_at(&address, from) {
                self.relocate(address, to);
            } else {
                crate::mark("a kill during a rewrite");
            }
        }
        self.drop_if_empty(into);
    }

    /// The one step of a split that looks at every block. Parts can be counted side by side, and added up.
    pub fn recount(&self, part: Prefix) -> Recount {
        let mut recount = Recount::default();
        self.entries.narrowed(part).range(..).for_each(|(_, entry)| recount.add(&entry));
        recount
    }

    /// Forgets the blocks that are not under `prefix`. The containers stay as they are, seen through that prefix.
    pub(super) fn narrow(&mut self, prefix: Prefix, Recount { containers, sums, judged }: Recount) {
        let whole = std::mem::replace(self, Self { sums, ..Self::default() });
        self.damaged = filtered(&whole.damaged, |address, _| prefix.contains(address));
        self.entries = whole.entries.narrowed(prefix);
        if judged {
            crate::mark("a split that meets a round result");
        }
        let length = |id| whole.containers.get(&id).map_or(0, |container| container.length);
        self.containers = containers.into_iter().map(|(id, it)| (id, Container { length: length(id), ..it })).collect();
    }

    fn lies_at(&self, address: &Address, location: Location) -> bool {
        self.get(address).is_some_and(|entry| entry.location == location)
    }

    /// Only ever to a copy that is on all 12 peers.
    fn relocate(&mut self, address: Address, location: Location) {
        if let Some(old) = self.get(&address) {
            let new = Entry { location, ..old };
            self.add(&new);
            self.subtract(&old);
            self.entries.put(&[(address, new)]);
            self.damaged.remove(&address);
        }
    }

    fn reach(&mut self, location: Location) {
        let container = self.containers.entry(location.container).or_default();
        container.length = container.length.max(location.end());
    }

    fn add(&mut self, entry: &Entry) {
        self.containers.entry(entry.location.container).or_default().admit(entry.location);
        self.sums.add(entry);
    }

    fn subtract(&mut self, entry: &Entry) {
        self.containers.entry(entry.location.container).or_default().dismiss(entry.location);
        self.sums.subtract(entry);
        self.drop_if_empty(entry.location.container);
    }

    fn drop_if_empty(&mut self, id: ContainerId) {
        if self.open != Some(id) && self.containers.get(&id).is_some_and(|container| container.blocks == 0) {
            self.containers.remove(&id);
        }
    }
}
