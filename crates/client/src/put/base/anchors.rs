//! A sparse index of a base, by which a backup finds its place again after an insertion, a deletion or a move.
//!
//! A segment's *anchor* is a hash of its last few leaves. It survives most changes to the segment, and is distinct even
//! in a stream whose leaves repeat.

use std::collections::BTreeMap;

use gridvault_block::ContentHash;

use super::index::Position;

const LEAVES_IN_ANCHOR: usize = 3;
/// About 6 MiB, which has every segment of half a terabyte. Of a larger base a sample is kept.
const MAX_ANCHORS: usize = 1 << 17;

#[derive(Default)]
pub(super) struct Anchors {
    /// Where each anchor's segment ends. When the map is full the greatest anchors go, which leaves an even sample.
    ends: BTreeMap<u64, End>,
}

#[derive(Clone, Copy)]
struct End {
    candidate: u8,
    offset: u64,
    /// The candidate has the anchor in several places, as in a run of zeros, so it tells nothing.
    is_ambiguous: bool,
}

impl Anchors {
    /// Notes a pointer block of a base, which has these children and ends at `end`.
    pub fn note(&mut self, children: impl DoubleEndedIterator<Item = ContentHash>, end: Position) {
        let Some(anchor) = anchor(children) else { return };
        let new = End { candidate: end.candidate as u8, offset: end.offset, is_ambiguous: false };
        let old = self.ends.entry(anchor).or_insert(new);
        if new.candidate < old.candidate {
            *old = new;
        }
        old.is_ambiguous |= new.candidate == old.candidate && new.offset != old.offset;
        if self.ends.len() > MAX_ANCHORS {
            self.ends.pop_last();
        }
    }

    /// Where a segment that ends like this one ends in the likeliest candidate that has it.
    pub fn end_of(&self, children: impl DoubleEndedIterator<Item = ContentHash>) -> Option<Position> {
        let end = self.ends.get(&anchor(children)?).filter(|end| !end.is_ambiguous)?;
        Some(Position { candidate: end.candidate.into(), offset: end.offset })
    }
}

fn anchor(children: impl DoubleEndedIterator<Item = ContentHash>) -> Option<u64> {
    let last = children.rev().take(LEAVES_IN_ANCHOR).map(|hash| hash.short());
    last.reduce(|anchor, hash| anchor.rotate_left(21) ^ hash)
}
