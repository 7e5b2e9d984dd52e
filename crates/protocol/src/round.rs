//! One supernode's part of a collection round (R16), level by level.
//!
//! It reads only what was frozen when the epoch began. What a block sends in a level depends on nothing but the sum
//! of what it was sent before, so the result is the same whoever computes it, however often, and however the
//! addresses are divided among supernodes at the time (R18).

use std::collections::BTreeMap;

use gridvault_block::{Address, Epoch};
use serde::{Deserialize, Serialize};

use crate::{
    manifest::Tally,
    state::{Entry, State},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Counts what has become wanted.
    Up,
    /// Condemns what no longer is.
    Down,
    /// Optional: counts again from the roots, for comparison.
    Audit,
}

/// By how much the counts of blocks change: up or down, as the phase says.
pub type Changes = Vec<(Address, u64)>;

/// Puts changes in the order of their addresses, with one for each.
pub fn sum(mut changes: Changes) -> Changes {
    changes.sort_unstable_by_key(|(address, _)| *address);
    changes.dedup_by(|(address, change), (kept, sum)| {
        *sum = sum.saturating_add(if address == kept { *change } else { 0 });
        address == kept
    });
    changes.shrink_to_fit();
    changes
}

/// What a supernode sends in one level.
#[derive(Debug, Default)]
pub struct Sending {
    pub changes: Changes,
    /// The children of these are still to be added, since they are on disk.
    pub parents: Vec<Address>,
}

/// A parent counts once for each distinct child.
pub fn add_children(changes: &mut Changes, children: &[Address]) {
    let mut children = children.to_vec();
    children.sort_unstable();
    children.dedup();
    changes.extend(children.into_iter().map(|child| (child, 1)));
}

/// The counts are wrong. The round cannot finish, so the epoch stays open and nothing more is killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Abort {
    #[error("something points at block {0}, which is not stored")]
    UnknownChild(Address),
    #[error("the count of block {0} would fall below zero")]
    NegativeCount(Address),
}

#[derive(Clone, Debug, Default)]
pub struct Round {
    phase: Option<Phase>,
    epoch: Epoch,
    tallies: Tallies,
    /// The audit's own, which start from nothing.
    recount: Tallies,
}

/// The blocks that each pass was the first to visit, in the order of their addresses. After a first night that is
/// every block, and a tree of them would take three times the memory.
#[derive(Clone, Debug, Default)]
struct Tallies(Vec<Vec<Visited>>);

/// What the round needs of a block. In a large index a lookup is most of what a round costs, so each gets one.
#[derive(Clone, Debug)]
struct Visited {
    address: Address,
    count: u64,
    counted: bool,
    /// By this round.
    condemned: bool,
    frozen_count: u64,
    frozen_counted: bool,
    frozen_condemned: bool,
    leaf: bool,
    /// In the epoch before, which makes it wanted.
    touched: bool,
}

impl Round {
    pub fn has_begun(&self) -> bool {
        self.phase.is_some()
    }

    /// Applies what was sent to this supernode in the level before, and returns what it sends in this one.
    pub fn level(&mut self, state: &State, phase: Phase, received: Changes) -> Result<Sending, Abort> {
        let (mut sent, is_first) = (Sending::default(), self.phase.replace(phase) != Some(phase));
        let tallies = if phase == Phase::Audit { &mut self.recount } else { &mut self.tallies };
        if is_first {
            (self.epoch, sent.changes) = (state.epoch(), from_roots(state, phase));
            let touched = match phase {
                Phase::Up | Phase::Audit => state.index.touched(|touched| touched.last),
                // These were kept by that touch alone, unless something has come to point at them.
                Phase::Down => state.index.touched(|touched| touched.before_last),
            };
            tallies.pass(state, phase, touched.map(|(address, entry)| (address, Some(entry), 0)), &mut sent.parents)?;
        }
        let received = sum(received).into_iter().map(|(address, change)| (address, None, change));
        tallies.pass(state, phase, received, &mut sent.parents)?;
        sent.parents.sort_unstable();
        Ok(sent)
    }

    /// The tallies that have changed, as absolute values.
    pub fn verdict(&self) -> impl Iterator<Item = (Address, Tally)> {
        let changed = self.tallies.0.iter().flatten().filter(|visited| visited.has_changed());
        changed.map(|&Visited { address, count, counted, condemned, .. }| {
            (address, Tally { count, counted, condemned: condemned.then_some(self.epoch) })
        })
    }

    /// The first block for which the audit, if there was one, disagrees with the verdict in `state`.
    pub fn disputed(&self, state: &State) -> Option<Address> {
        let mut entries = state.index.range(..).take_while(|_| self.phase == Some(Phase::Audit));
        let mut passes: Vec<_> = self.recount.0.iter().map(|pass| pass.iter().peekable()).collect();
        let disputed = entries.find(|(address, entry)| {
            let recounted = passes.iter_mut().find_map(|pass| pass.next_if(|visited| visited.address == *address));
            let (judged, (count, counted)) =
                (entry.judged(), recounted.map_or((0, false), |it| (it.count, it.counted)));
            (judged.count, judged.counted) != (count, counted) || (counted && judged.condemned.is_some())
        });
        disputed.map(|(address, _)| address)
    }
}

impl Tallies {
    /// Changes the counts of blocks that come in order, some with their entries, and notes those that pass it on.
    fn pass(
        &mut self,
        state: &State,
        phase: Phase,
        blocks: impl Iterator<Item = (Address, Option<Entry>, u64)>,
        parents: &mut Vec<Address>,
    ) -> Result<(), Abort> {
        let mut new = Vec::new();
        let mut earlier: Vec<_> = self.0.iter_mut().map(|pass| pass.iter_mut().peekable()).collect();
        for (address, entry, change) in blocks {
            let known = earlier.iter_mut().find_map(|pass| {
                while pass.next_if(|visited| visited.address < address).is_some() {}
                pass.next_if(|visited| visited.address == address)
            });
            let visited = match known {
                Some(visited) => visited,
                None => {
                    let entry = entry.or_else(|| state.index.get(&address)).ok_or(Abort::UnknownChild(address))?;
                    new.push_mut(Visited::new(address, &entry, phase))
                }
            };
            if visited.change(phase, change)? && !visited.leaf {
                parents.push(address);
            }
        }
        new.shrink_to_fit();
        self.0.extend((!new.is_empty()).then_some(new));
        Ok(())
    }
}

impl Visited {
    fn new(address: Address, entry: &Entry, phase: Phase) -> Self {
        let Tally { count, counted, condemned } = if phase == Phase::Audit { Tally::default() } else { entry.tally };
        Self {
            address,
            count,
            counted,
            condemned: false,
            frozen_count: count,
            frozen_counted: counted,
            frozen_condemned: condemned.is_some(),
            leaf: entry.shape.is_leaf(),
            touched: entry.touched.last,
        }
    }

    /// Returns whether its children's counts must follow.
    fn change(&mut self, phase: Phase, change: u64) -> Result<bool, Abort> {
        let was_counted = self.counted;
        if phase == Phase::Down {
            self.count = self.count.checked_sub(change).ok_or(Abort::NegativeCount(self.address))?;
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

fn from_roots(state: &State, phase: Phase) -> Changes {
    let mut sent = Changes::new();
    if phase == Phase::Audit {
        let mut roots = BTreeMap::<Address, i64>::new();
        for (top, change) in state.roots.frozen() {
            let count = roots.entry(top).or_default();
            *count = count.saturating_add(change);
        }
        sent.extend(roots.into_iter().filter(|(_, count)| *count > 0).map(|(top, count)| (top, count as u64)));
    } else {
        // Changes under different keys do not cancel: a split may put those keys in different supernodes.
        let sign = if phase == Phase::Up { 1 } else { -1 };
        for (top, change) in state.roots.frozen_changes().filter(|(_, change)| change.signum() == sign) {
            sent.push((top, change.unsigned_abs()));
        }
    }
    sent
}
