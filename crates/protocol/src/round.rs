//! One supernode's part of a collection round (R16), level by level.
//!
//! It reads only what was frozen when the epoch began. What a block sends in a level depends on nothing but the sum
//! of what it was sent before, so the result is the same whoever computes it, however often, and however the
//! addresses are divided among supernodes at the time (R18).

use std::collections::{BTreeMap, btree_map};

use gridvault_block::Address;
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
pub type Changes = BTreeMap<Address, u64>;

pub fn add(changes: &mut Changes, address: Address, change: u64) {
    let sum = changes.entry(address).or_default();
    *sum = sum.saturating_add(change);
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
    children.into_iter().for_each(|child| add(changes, child, 1));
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
    tallies: BTreeMap<Address, Visited>,
    /// The audit's own, which start from nothing.
    recount: BTreeMap<Address, Visited>,
}

/// What the round needs of a block. In a large index a lookup is most of what a round costs, so each gets one.
#[derive(Clone, Debug)]
struct Visited {
    frozen: Tally,
    tally: Tally,
    leaf: bool,
    /// In the epoch before, which makes it wanted.
    touched: bool,
}

impl Round {
    pub fn has_begun(&self) -> bool {
        self.phase.is_some()
    }

    /// Applies what was sent to this supernode in the level before, and returns what it sends in this one.
    pub fn level(&mut self, state: &State, phase: Phase, received: &Changes) -> Result<Sending, Abort> {
        let mut sent = Sending::default();
        if self.phase.replace(phase) != Some(phase) {
            sent.changes = from_roots(state, phase);
            // Blocks touched two epochs ago were kept by that touch alone, unless something has come to point at them.
            for (address, entry) in state.index.touched(if phase == Phase::Down { 2 } else { 1 }) {
                self.visit(state, phase, (address, Some(entry)), 0, &mut sent.parents)?;
            }
        }
        for (address, change) in received {
            self.visit(state, phase, (*address, None), *change, &mut sent.parents)?;
        }
        sent.parents.sort_unstable();
        Ok(sent)
    }

    fn visit(
        &mut self,
        state: &State,
        phase: Phase,
        (address, known): (Address, Option<Entry>),
        change: u64,
        parents: &mut Vec<Address>,
    ) -> Result<(), Abort> {
        let visited = if phase == Phase::Audit { &mut self.recount } else { &mut self.tallies };
        let entry = match visited.entry(address) {
            btree_map::Entry::Occupied(visited) => visited.into_mut(),
            btree_map::Entry::Vacant(unvisited) => {
                let stored = known.or_else(|| state.index.get(&address)).ok_or(Abort::UnknownChild(address))?;
                let tally = if phase == Phase::Audit { Tally::default() } else { stored.tally };
                let (leaf, touched) = (stored.shape.is_leaf(), stored.touched[1]);
                unvisited.insert(Visited { frozen: stored.tally, tally, leaf, touched })
            }
        };
        let tally = &mut entry.tally;
        if phase == Phase::Down {
            tally.count = tally.count.checked_sub(change).ok_or(Abort::NegativeCount(address))?;
            let wanted = tally.count > 0 || entry.touched;
            if tally.counted && !wanted {
                *tally = Tally { count: 0, counted: false, condemned: Some(state.epoch()) };
                parents.extend((!entry.leaf).then_some(address));
            }
        } else {
            tally.count = tally.count.saturating_add(change);
            if !tally.counted {
                if tally.condemned.is_some() && !entry.leaf {
                    crate::mark("a revived subtree");
                }
                *tally = Tally { counted: true, condemned: None, ..*tally };
                parents.extend((!entry.leaf).then_some(address));
            }
        }
        Ok(())
    }

    /// The tallies that have changed, as absolute values.
    pub fn verdict(&self) -> impl Iterator<Item = (Address, Tally)> {
        let changed = self.tallies.iter().filter(|(_, visited)| visited.tally != visited.frozen);
        changed.map(|(address, visited)| (*address, visited.tally))
    }

    /// The first block for which the audit, if there was one, disagrees with the verdict in `state`.
    pub fn disputed(&self, state: &State) -> Option<Address> {
        let mut entries = state.index.range(..).take_while(|_| self.phase == Some(Phase::Audit));
        let disputed = entries.find(|(address, entry)| {
            let judged = entry.judged();
            let recounted = self.recount.get(address).map(|visited| visited.tally).unwrap_or_default();
            let wrongly_condemned = recounted.counted && judged.condemned.is_some();
            (judged.count, judged.counted) != (recounted.count, recounted.counted) || wrongly_condemned
        });
        disputed.map(|(address, _)| address)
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
            add(&mut sent, top, change.unsigned_abs());
        }
    }
    sent
}
