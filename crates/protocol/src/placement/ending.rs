//! R5: where a term ends, and when that may be recorded.
//!
//! A batch is acknowledged only once it is on every peer, so one fence is enough to stop the leader, and any peer that
//! has not lost its memory knows all that was acknowledged. The quorum is there for the rest: it keeps a deposed leader
//! from confirming its term (R7), and it outnumbers the disks that may have been rolled back.

use super::closing_position;
use crate::{
    QUORUM,
    map::{Map, Position, Supernode, Term},
};

/// A disk's answer to a fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fenced {
    /// Where its log ends.
    pub last: Position,
    /// It has been mounted ever since the term was made, so it has not been rolled back. It may still have dropped what
    /// had rotted, and is then one of the few disks that the quorum outnumbers.
    pub same_mount: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Ending {
    pub term: Term,
    pub start: Position,
    pub quorum: usize,
    /// How many of the term's disks an operator has given up. They count as fenced.
    pub forgotten: usize,
}

impl Ending {
    pub fn of(map: &Map, supernode: &Supernode) -> Self {
        let forgotten = supernode.slots.iter().filter(|slot| map.is_forgotten(slot.owner)).count();
        Self { term: supernode.term, start: supernode.start, quorum: QUORUM, forgotten }
    }

    /// Whether this many of the term's disks can end it. With fewer, fencing would only stop what still works.
    pub fn is_possible_with(&self, disks: usize) -> bool {
        disks > 0 && disks + self.forgotten >= self.quorum
    }

    /// Where the term ends, if these answers are enough to tell.
    pub fn end(&self, answers: &[Fenced]) -> Option<Position> {
        let intact = answers.iter().any(|answer| answer.same_mount || answer.last >= self.start);
        let enough = answers.len() >= self.quorum || (self.is_possible_with(answers.len()) && intact);
        // A log that ends in an earlier term is short of the start, or has a tail that is already void.
        let lasts = || answers.iter().map(|answer| answer.last).filter(|last| last.term == self.term);
        let left_out = lasts().max().filter(|last| self.may_leave_out(*last, answers));
        let longest = lasts().filter(|last| Some(*last) != left_out).max();
        enough.then(|| longest.unwrap_or(self.start))
    }

    /// Whether to act as if the few disks that have the batch at `last` had not answered, which a quorum of the others
    /// allows. They may be a leader that no peer can reach, or have rotted, and then the batch could never be adopted.
    fn may_leave_out(&self, last: Position, answers: &[Fenced]) -> bool {
        let without = || answers.iter().filter(|answer| answer.last < last);
        // Not needed for the promises, but it keeps the batch even if a whole quorum has been rolled back.
        let never_acknowledged = without().filter(|answer| answer.same_mount).any(|answer| {
            // After a rescue, the leader may have begun at a closing batch, and its peers at the one before.
            let at_start = answer.last == self.start && self.start != Position::default();
            at_start || answer.last.number.checked_add(1) == Some(last.number)
        });
        without().count() >= self.quorum && (never_acknowledged || last == closing_position(self.term, self.start))
    }

    /// Whether the end may be recorded, once `adopted` disks hold it durably and `awaited` others still might.
    pub fn is_durable(&self, adopted: usize, awaited: usize) -> bool {
        adopted >= self.quorum || (awaited == 0 && self.is_possible_with(adopted))
    }
}
