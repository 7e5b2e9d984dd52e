//! The quorum rules of a failover (R5): where a fenced term's log ends, and when that end may be recorded in the map.
//!
//! A batch is acknowledged only once it is on all 12 peers. So fencing one peer is enough to stop the leader, and any
//! peer whose disk is intact has every acknowledged batch. A quorum of 9 is needed for two other reasons: it leaves too
//! few peers for a deposed leader to confirm its term (R7), and it outnumbers the disks that may have been rolled back.
//! Disks that an operator has given up lower that quorum, but never below a majority.

use super::closing_position;
use crate::{
    MAJORITY, MIN_OTHER_LOGS, QUORUM,
    map::{Cut, Map, Position, Supernode, Term},
};

/// A disk's answer to a fence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fenced {
    /// The position at which the disk's log ends.
    pub last: Position,
    /// The disk has stayed mounted throughout the term, so it has not been rolled back. It may still have dropped a
    /// corrupt batch, and is then one of the few disks that the quorum outnumbers.
    pub same_mount: bool,
    /// The last batch that the disk's mount has told a leader is durable. The mount keeps this in memory, so no fault
    /// of the disk can lower it. The leader's own mount gives the last batch that the leader has acknowledged instead.
    /// Either way, if it is a batch of the term, no later batch of the term has been or will be acknowledged.
    pub taken: Position,
    /// The log goes on in what seem to be bad sectors. Unlike a rollback, that may strike all disks at once, and pass.
    pub may_be_longer: bool,
}

/// The rules for ending one term.
#[derive(Clone, Copy, Debug)]
pub struct Ending {
    pub term: Term,
    pub start: Position,
    pub quorum: usize,
    /// How many of the term's disks an operator has given up. They are not waited for.
    pub forgotten: usize,
}

impl Ending {
    pub fn of(map: &Map, supernode: &Supernode) -> Self {
        let forgotten = supernode.slots.iter().filter(|slot| map.is_forgotten(slot.owner)).count();
        Self { term: supernode.term, start: supernode.start, quorum: QUORUM, forgotten }
    }

    /// Whether this many of the term's disks can end it. With fewer, fencing would only stop what still works.
    pub fn is_possible_with(&self, disks: usize) -> bool {
        disks >= self.quorum || (disks >= MAJORITY && disks + self.forgotten >= self.quorum)
    }

    /// The position at which the term ends, normally that of the longest log. `None` if too few disks have answered.
    pub fn end(&self, answers: &[Fenced]) -> Option<Position> {
        if !self.are_enough_logs_read(answers) {
            return None;
        }
        let intact = whole(answers).any(|answer| answer.same_mount || answer.last >= self.start);
        let enough = answers.len() >= self.quorum || (self.is_possible_with(answers.len()) && intact);
        // A log that ends in an earlier term is short of the start, or has a tail that is already void.
        let lasts = || answers.iter().map(|answer| answer.last).filter(|last| last.term == self.term);
        let left_out = lasts().max().filter(|last| self.may_leave_out(*last, answers));
        let longest = lasts().filter(|last| Some(*last) != left_out).max();
        enough.then(|| longest.map_or(self.start, |longest| self.without_unacknowledged(longest, answers)))
    }

    /// What the map must record if `supernode`'s term ends on these answers. Too few of them may all be from old copies
    /// of disks, or from disks that another registry has long replaced (R20).
    pub fn cut(&self, map: &Map, supernode: &Supernode, answers: &[Fenced]) -> Option<Cut> {
        // A term that lacks a peer takes no batches. Any number of them may follow a cut, and add nothing to it.
        let is_read_only = supernode.slots.iter().any(|slot| slot.mount.is_none());
        // But another branch may know an earlier author's cut too, and have gone on from this term.
        let author = map.lineage.author;
        let is_last = |cut: &Cut| {
            cut.author == author && cut.prefix.covers(supernode.prefix) && cut.after.term >= self.start.term
        };
        if answers.len() >= self.quorum || (is_read_only && map.cuts.iter().any(is_last)) {
            return None;
        }
        let after = match whole(answers).any(|answer| answer.same_mount) {
            // That disk has every batch that this term has acknowledged.
            true => closing_position(self.term),
            false => answers.iter().map(|it| it.last).fold(Position { term: self.term, number: 0 }, Position::max),
        };
        Some(Cut { prefix: supernode.prefix, after, author })
    }

    /// Whether the term may end without what some disks could not read. The others must outnumber the disks that may
    /// have dropped their logs (R3).
    pub fn are_enough_logs_read(&self, answers: &[Fenced]) -> bool {
        let read = whole(answers).count();
        read == answers.len() || read >= MIN_OTHER_LOGS
    }

    /// Leaves out the batch at `end` if some disk can testify that it was never acknowledged. Kept, the batch might
    /// have blocks that can neither be read nor be told from lost ones, which turns off hits on pointer blocks (R10).
    ///
    /// A closing batch has no blocks, and the next term may already be opening on it.
    fn without_unacknowledged(&self, end: Position, answers: &[Fenced]) -> Position {
        let taken = answers.iter().map(|answer| answer.taken).filter(|taken| taken.term == self.term).min();
        taken.filter(|taken| *taken < end && end != closing_position(self.term)).unwrap_or(end)
    }

    /// Whether the term may end without the batch at `last`, because a quorum of disks lacks it. The few disks that
    /// have it may be unreachable from the others, or corrupt, and then nobody could copy the batch.
    fn may_leave_out(&self, last: Position, answers: &[Fenced]) -> bool {
        let without = || answers.iter().filter(|answer| answer.last < last);
        // An intact disk that stops just before the batch proves that it was never acknowledged. The promises do not
        // need this check, but it keeps an acknowledged batch even if a whole quorum has been rolled back.
        let never_acknowledged =
            whole(answers).any(|it| it.last < last && it.same_mount && self.stops_before(it.last, last));
        without().count() >= self.quorum && (never_acknowledged || last == closing_position(self.term))
    }

    /// Whether a log that ends at `end` was waiting for the batch at `batch`, or for the term's first.
    fn stops_before(&self, end: Position, batch: Position) -> bool {
        if end.term == self.term {
            return end.next() == batch;
        }
        // After a rescue, some peers may have joined at the closing batch, and others at the batch before.
        let at_start = end == self.start || end == closing_position(self.start.term);
        // A corrupt log is emptied, so an empty log says little.
        at_start && (end != Position::default() || batch == Position::first_of(self.term))
    }

    /// Whether the end may be recorded, once `adopted` disks hold it durably and `awaited` others still might.
    ///
    /// A quorum held the term's start when that was recorded. So a term that has added nothing need not wait for stand-ins
    /// that have no room for the log, and that only its end can replace.
    pub fn is_durable(&self, end: Position, adopted: usize, awaited: usize) -> bool {
        let will_do = self.is_possible_with(adopted) || (end == self.start && adopted >= MAJORITY);
        adopted >= self.quorum || (awaited == 0 && will_do)
    }
}

/// The answers of the disks that have read their logs to the end.
fn whole(answers: &[Fenced]) -> impl Iterator<Item = &Fenced> {
    answers.iter().filter(|answer| !answer.may_be_longer)
}
