//! One supernode's part of a garbage collection round, which updates the reference counts once an epoch (R16).
//!
//! A round walks down the block trees, level by level. In each level a supernode applies the count changes that it has
//! received. If that makes a pointer block live, or no longer live, it sends a change to each of the block's children,
//! which may be in any supernode. A [`Phase`] ends when nobody has anything to send. The round itself deletes nothing:
//! its result is logged, and takes effect when the next epoch begins (R17).
//!
//! Every phase walks from the roots towards the leaves. [`Phase::Up`] and [`Phase::Down`] are named for the way that
//! the counts go. `state/collection.rs` defines *touched*, *condemned* and *killed*, and says why a block that a
//! running backup reuses is safe.
//!
//! A round reads only state that was frozen when the epoch began, and what a block sends depends only on the sum of
//! what it has received. So the result is the same whoever computes it, however often, and however the addresses are
//! divided among supernodes. That lets a new leader simply replay its part after a failover or a split (R18).
//!
//! All lists are sorted by address and kept in a [`Workspace`], which spills to disk, so memory use does not grow with
//! the number of blocks. Any function here that can return an I/O error may block.

use std::{io, sync::Arc};

use gridvault_block::{Address, Child, Epoch};
use serde::{Deserialize, Serialize};

use crate::{
    checkpoint::Children,
    invariant,
    manifest::RefCount,
    prefix::Prefix,
    spill::{Cursor, ListWriter, SortedList, Sorter, Value, Workspace},
    state::{Entry, State},
};

/// The children that are read at once may take one part in this many of the round's buffer limit.
const CHILDREN_FRACTION: usize = 16;
/// The fixed memory cost of reading one pointer block, expressed as a number of children.
const PARENT_OVERHEAD: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Increments. New roots add one. Each block that has become wanted (referenced, or touched in the previous epoch)
    /// becomes counted, and adds one to its children.
    Up,
    /// Decrements. Deleted roots subtract one. Each counted block that is no longer wanted is condemned, and subtracts
    /// one from its children.
    Down,
    /// Optional: counts everything again from the roots, to check the incremental counts.
    Audit,
    /// Makes the audit's counts the round's result. A round that [recounts](Recounting) has only these two phases.
    Adopt,
}

/// The rules of a round that takes no notice of the old counts, because a supernode has been abandoned (R22).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recounting {
    /// Blocks under these prefixes may be missing.
    pub incomplete: Arc<[Prefix]>,
    pub orphans: Orphans,
}

/// What a recount does about [orphans](RefCount::ORPHAN).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Orphans {
    /// The blocks that it would condemn become orphans.
    Keep,
    Leave,
    /// Orphans are condemned as any other block is.
    Free,
}

/// Runs of a round that have the same id send the same changes (R18). An abandonment voids what was computed before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundId {
    pub epoch: Epoch,
    abandonments: usize,
}

impl RoundId {
    pub fn new(epoch: Epoch, recounting: Option<&Recounting>) -> Self {
        Self { epoch, abandonments: recounting.map_or(0, |it| it.incomplete.len()) }
    }
}

/// The amount by which each block's count changes. The phase says whether it is added or subtracted.
pub type Changes = Sorter<u64>;

/// Builds the count changes that a supernode sends in one level. The caller reads the children of [`Self::parents`]
/// from disk and passes them to [`Self::add_children`], until no parents are left.
pub struct Sending {
    workspace: Workspace,
    changes: Changes,
    /// The pointer blocks whose children are to be read next.
    next: Vec<Address>,
    /// The remaining pointer blocks, each with its number of children.
    later: Cursor<u16>,
}

impl Sending {
    /// The pointer blocks whose children the caller has to read from disk. Empty once all have been added.
    pub fn parents(&self) -> &[Address] {
        &self.next
    }

    /// Takes the children of [`Self::parents`]. A parent counts once for each distinct child.
    pub fn add_children(&mut self, children: &[Children]) -> io::Result<()> {
        let _metered = self.workspace.meter(children.iter().map(|children| size_of_val(&**children)).sum());
        for children in children {
            let mut children = Vec::from_iter(children.iter().map(|child| child.address));
            children.sort_unstable();
            children.dedup();
            children.into_iter().try_for_each(|child| self.changes.add([(child, 1)]))?;
        }
        self.choose_parents()
    }

    pub fn finish(self) -> io::Result<SortedList<u64>> {
        assert!(self.next.is_empty(), "all children are added before a level's changes are sent");
        self.changes.into_list()
    }

    fn choose_parents(&mut self) -> io::Result<()> {
        let mut room = self.workspace.buffer_items(CHILDREN_FRACTION, size_of::<Child>());
        self.next.clear();
        while room > 0
            && let Some((parent, children)) = self.later.next_row()?
        {
            self.next.push(parent);
            room = room.saturating_sub(PARENT_OVERHEAD + usize::from(children));
        }
        Ok(())
    }
}

/// Why a level was not finished. The [`Round`] must then be discarded.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Abort(#[from] Abort),
    #[error("the round's temporary file has failed: {0}")]
    Spill(#[from] io::Error),
}

/// Evidence that the reference counts are wrong. The round cannot finish, so the epoch stays open and no more blocks
/// are killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Abort {
    #[error("something points at block {0}, which is not stored")]
    UnknownChild(Address),
    #[error("the count of block {0} would fall below zero")]
    NegativeCount(Address),
}

/// One supernode's progress through a round.
#[derive(Clone)]
pub struct Round {
    workspace: Workspace,
    phase: Option<Phase>,
    epoch: Epoch,
    /// The working counts of the blocks visited so far. After the first backup, that is every block.
    ref_counts: Sorter<Visited>,
    /// The audit's working counts, which start from zero.
    recount: Sorter<Visited>,
    recounting: Option<Recounting>,
    misses_blocks: bool,
}

/// The reference counts that a round has changed, as absolute values.
pub struct RoundResult {
    condemnation: Option<Epoch>,
    visited: Cursor<Visited>,
}

/// A block's working state in a round. It copies what the round needs from the index, because lookups in a large index
/// are most of a round's cost. The `frozen_` fields are the values from the start of the epoch.
#[derive(Clone, Copy, Debug)]
struct Visited {
    count: u64,
    counted: bool,
    /// Condemned by this round.
    condemned: bool,
    frozen_count: u64,
    frozen_counted: bool,
    frozen_condemned: bool,
    leaf: bool,
    children: u16,
    /// Touched in the previous epoch, which makes the block wanted even with a count of zero.
    touched: bool,
}

impl Round {
    pub fn new(workspace: Workspace) -> Self {
        let (ref_counts, recount) = (Sorter::new(&workspace), Sorter::new(&workspace));
        Self {
            workspace,
            phase: None,
            epoch: Epoch::default(),
            ref_counts,
            recount,
            recounting: None,
            misses_blocks: false,
        }
    }

    pub fn with(self, recounting: Option<Recounting>) -> Self {
        Self { recounting, ..self }
    }

    /// Whether a recount has passed over a reference to a block that this supernode lacks.
    pub fn misses_blocks(&self) -> bool {
        self.misses_blocks
    }

    pub fn workspace(&self) -> &Workspace {
        &self.workspace
    }

    /// Runs one level: applies the changes `received` from the previous level, and returns the changes to send. The
    /// first level of a phase starts from the roots and the touched blocks.
    pub fn level(&mut self, state: &State, phase: Phase, received: Changes) -> Result<Sending, Failure> {
        if phase == Phase::Up && self.phase.is_some_and(|last| last != Phase::Up) {
            // It would count blocks that stay condemned.
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "a round's increments must come first").into());
        }
        let workspace = self.workspace.clone();
        let (mut changes, mut parents) = (Changes::new(&workspace), Sorter::new(&workspace));
        if phase == Phase::Adopt {
            self.adopt(state)?;
        } else if self.phase.replace(phase) != Some(phase) {
            self.epoch = state.epoch();
            add_roots(state, phase, &workspace, &mut changes)?;
            let touched = match phase {
                Phase::Up | Phase::Audit | Phase::Adopt => state.index.touched(|touched| touched.last),
                // The previous round kept these blocks because of a touch. Now they need a reference, or a newer touch.
                Phase::Down => state.index.touched(|touched| touched.before_last),
            };
            parents.add_list(self.pass(
                state,
                phase,
                touched.map(|(address, entry)| Ok((address, Some(entry), 0))),
            )?)?;
        }
        let mut received = received.into_rows()?;
        let received = std::iter::from_fn(|| received.next_row().transpose());
        let received = received.map(|row| row.map(|(address, change)| (address, None, change)));
        parents.add_list(self.pass(state, phase, received)?)?;
        let mut sending = Sending { workspace, changes, next: Vec::new(), later: parents.into_rows()? };
        sending.choose_parents()?;
        Ok(sending)
    }

    /// Applies count changes to `blocks`, which come in address order, some with their index entries already looked up.
    /// Returns the pointer blocks whose children's counts must change too.
    fn pass(
        &mut self,
        state: &State,
        phase: Phase,
        blocks: impl Iterator<Item = io::Result<(Address, Option<Entry>, u64)>>,
    ) -> Result<SortedList<u16>, Failure> {
        let ref_counts = if phase == Phase::Audit { &mut self.recount } else { &mut self.ref_counts };
        let (mut updated, mut parents) = (ListWriter::new(&self.workspace), ListWriter::new(&self.workspace));
        let mut earlier = ref_counts.flushed_rows();
        for block in blocks {
            let (address, entry, change) = block?;
            let mut visited = match earlier.take(address)? {
                Some(visited) => visited,
                None => {
                    let entry = entry.or_else(|| state.index.get(&address));
                    let mut incomplete = self.recounting.iter().flat_map(|it| &*it.incomplete);
                    // A block that has been healed in this epoch was missing in an earlier run of this round.
                    if entry.is_none_or(|entry| is_new(&entry)) && incomplete.any(|it| it.contains(&address)) {
                        crate::mark("a recount that passes over a missing block");
                        self.misses_blocks = true;
                        continue;
                    }
                    Visited::new(&entry.ok_or(Abort::UnknownChild(address))?, phase)
                }
            };
            if visited.change(address, phase, change)? && !visited.leaf {
                parents.push(address, visited.children)?;
            }
            updated.push(address, visited)?;
        }
        // An open cursor would keep the merge below from freeing the pages that it has read.
        drop(earlier);
        ref_counts.add_list(updated.finish()?)?;
        Ok(parents.finish()?)
    }

    /// Gives each block the count that the audit has found, and condemns those that it has not reached.
    fn adopt(&mut self, state: &State) -> io::Result<()> {
        // Without an audit before it, this would condemn every block.
        let Some(Recounting { orphans, .. }) = self.recounting.clone().filter(|_| self.phase == Some(Phase::Audit))
        else {
            return Ok(());
        };
        self.phase = Some(Phase::Adopt);
        let (mut reached, mut changed) = (self.recount.flushed_rows(), ListWriter::new(&self.workspace));
        for (address, entry) in state.index.range(..) {
            let (count, counted) = reached.take(address)?.map_or((0, false), |it| (it.count, it.counted));
            let is_due = match entry.ref_count {
                RefCount::ORPHAN => orphans == Orphans::Free,
                RefCount { condemned, .. } => condemned.is_none() && !is_new(&entry),
            };
            let visited =
                Visited { count, counted, condemned: is_due && !counted, ..Visited::new(&entry, Phase::Adopt) };
            if visited.has_changed() {
                changed.push(address, visited)?;
            }
        }
        self.ref_counts.add_list(changed.finish()?)
    }

    pub fn round_result(&self) -> RoundResult {
        let keeps = self.recounting.as_ref().is_some_and(|it| it.orphans == Orphans::Keep);
        let condemnation = if keeps { RefCount::ORPHAN.condemned } else { Some(self.epoch) };
        RoundResult { condemnation, visited: self.ref_counts.flushed_rows() }
    }

    /// The first block for which the audit, if there was one, disagrees with the round result in `state`.
    pub fn disputed(&self, state: &State) -> io::Result<Option<Address>> {
        let mut recount = self.recount.flushed_rows();
        for (address, entry) in state.index.range(..).take_while(|_| self.phase == Some(Phase::Audit)) {
            let (count, counted) = recount.take(address)?.map_or((0, false), |it| (it.count, it.counted));
            let next = entry.next_ref_count();
            if (next.count, next.counted) != (count, counted) || (counted && next.condemned.is_some()) {
                return Ok(Some(address));
            }
        }
        Ok(None)
    }
}

impl RoundResult {
    /// Returns up to `most` more reference counts, and whether they are the last.
    pub fn next_part(&mut self, most: usize) -> io::Result<(Vec<(Address, RefCount)>, bool)> {
        let mut ref_counts = Vec::new();
        while ref_counts.len() < most
            && let Some((address, visited @ Visited { count, counted, condemned, .. })) = self.visited.next_row()?
        {
            invariant!(
                "R17",
                !condemned || (count == 0 && !counted),
                "{address} would be condemned while it is in use"
            );
            let ref_count = RefCount { count, counted, condemned: self.condemnation.filter(|_| condemned) };
            ref_counts.extend(visited.has_changed().then_some((address, ref_count)));
        }
        Ok((ref_counts, self.visited.peek()?.is_none()))
    }
}

impl Value for Visited {
    const BYTES: usize = 19;

    fn write(self, to: &mut Vec<u8>) {
        let flags = [self.counted, self.condemned, self.frozen_counted, self.frozen_condemned, self.leaf, self.touched];
        self.count.write(to);
        self.frozen_count.write(to);
        self.children.write(to);
        to.push(flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag)));
    }

    fn read(bytes: &[u8]) -> Self {
        let (count, frozen_count, children) =
            (u64::read(&bytes[..8]), u64::read(&bytes[8..16]), u16::read(&bytes[16..18]));
        let [counted, condemned, frozen_counted, frozen_condemned, leaf, touched] =
            std::array::from_fn(|bit| bytes[18] >> bit & 1 != 0);
        Self { count, counted, condemned, frozen_count, frozen_counted, frozen_condemned, leaf, children, touched }
    }

    fn combine(self, newer: Self) -> Self {
        newer
    }
}

impl Visited {
    fn new(entry: &Entry, phase: Phase) -> Self {
        let RefCount { count, counted, condemned } =
            if phase == Phase::Audit { RefCount::default() } else { entry.ref_count };
        Self {
            count,
            counted,
            condemned: false,
            frozen_count: count,
            frozen_counted: counted,
            frozen_condemned: condemned.is_some(),
            leaf: !entry.shape.has_children(),
            children: entry.shape.children,
            touched: entry.touched.last,
        }
    }

    /// Applies a change to the count. Returns whether `counted` flipped, in which case the children's counts change
    /// too.
    fn change(&mut self, address: Address, phase: Phase, change: u64) -> Result<bool, Abort> {
        let was_counted = self.counted;
        if phase == Phase::Down {
            self.count = self.count.checked_sub(change).ok_or(Abort::NegativeCount(address))?;
            let wanted = self.count > 0 || self.touched;
            if self.counted && !wanted {
                (self.counted, self.condemned) = (false, true);
            }
        } else {
            self.count = self.count.saturating_add(change);
            if !self.counted && self.frozen_condemned && !self.leaf {
                crate::mark("a revived subtree");
            }
            self.counted = true;
        }
        Ok(self.counted != was_counted)
    }

    fn has_changed(&self) -> bool {
        self.condemned || (self.count, self.counted) != (self.frozen_count, self.frozen_counted)
    }
}

/// Whether the block was first stored in the present epoch, and so after the round's state was frozen.
fn is_new(entry: &Entry) -> bool {
    entry.ref_count == RefCount::default() && entry.touched.now && !entry.touched.last
}

/// Adds the changes with which a phase starts: new roots (up), deleted roots (down) or all roots (audit).
fn add_roots(state: &State, phase: Phase, workspace: &Workspace, changes: &mut Changes) -> io::Result<()> {
    if phase == Phase::Audit {
        let mut roots = Sorter::<i64>::new(workspace);
        state.roots.frozen().try_for_each(|change| roots.add([change]))?;
        let mut roots = roots.into_rows()?;
        while let Some((top, count)) = roots.next_row()? {
            changes.add((count > 0).then_some((top, count.unsigned_abs())))?;
        }
        Ok(())
    } else {
        // Changes under different keys do not cancel: a split may put those keys in different supernodes.
        let sign = if phase == Phase::Up { 1 } else { -1 };
        let mut ours = state.roots.frozen_changes().filter(|(_, change)| change.signum() == sign);
        ours.try_for_each(|(top, change)| changes.add([(top, change.unsigned_abs())]))
    }
}
