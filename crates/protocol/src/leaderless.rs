//! Lookups without a leader (R7): what a gateway may conclude from the words of a term's peers.
//!
//! Only a coordinator can replace a leader, and a new term must be written to nine disks. A restore must wait for
//! neither, so a gateway that gets no answer from a leader polls the peers. It has two things to find out.
//!
//! **That no later term has done anything.** A peer testifies only if it knows of no later term. A term's successor
//! keeps at least 7 of its peers, and all of them have joined before it takes a batch. So 9 peers include 4 of those, and
//! one that has not been rolled back. But a successor may be ended before it has opened, and give way to a term with
//! other peers still. Then as few as 4 of the old peers know. That takes a fence, so if any peer is fenced, the poll
//! needs 9 peers besides those that may have been rolled back.
//!
//! **Where the chain ends.** Every acknowledged batch is on all 12 peers, so the longest log has it. A leader has one
//! batch in flight, so all the batches of that log were acknowledged, but perhaps for the last. That one may have been
//! acknowledged, or may yet be voided, however many peers have it (R5). So an answer is given only if it is the same with
//! and without the last batch.

use serde::{Deserialize, Serialize};

use crate::{
    QUORUM, SLOTS,
    map::{Position, Supernode, Term},
};

/// What one peer says of a term. It says nothing unless the term is the latest that it knows of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Testimony {
    /// Where the disk's log ends. For the child of a split that may be in its parent's log.
    pub last: Position,
    pub standing: Standing,
    /// The disk has stayed mounted throughout the term, so it has not been rolled back.
    pub same_mount: bool,
}

/// What a disk has promised about a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    NotJoined,
    Joined,
    Fenced,
}

/// The newest batch that anyone can have been told of when a poll began, or a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newest {
    pub position: Position,
    /// Whether the batch will stay in the chain. The batch before it will in any case.
    pub is_final: bool,
}

/// The rules for polling the peers of one term.
#[derive(Clone, Copy, Debug)]
pub struct Poll {
    pub term: Term,
    pub start: Position,
    /// The term that is being handed over to this one. It may still be taking batches, and `start` may not exist.
    pub predecessor: Option<Term>,
    pub quorum: usize,
    /// How many disks may have been rolled back.
    pub rolled_back: usize,
}

impl Poll {
    pub fn of(supernode: &Supernode) -> Self {
        let Supernode { term, start, .. } = *supernode;
        let predecessor = supernode.predecessor.as_ref().map(|before| before.term);
        Self { term, start, predecessor, quorum: QUORUM, rolled_back: SLOTS - QUORUM }
    }

    /// `None` until the testimonies, each of another peer, are enough.
    pub fn newest(&self, testimonies: &[Testimony]) -> Option<Newest> {
        if !self.rules_out_later_terms(testimonies) {
            return None;
        }
        let longest_of = |term| testimonies.iter().map(|it| it.last).filter(|last| last.term == term).max();
        let in_doubt = |position| Newest { position, is_final: false };
        match (longest_of(self.term), self.predecessor) {
            (Some(last), _) => Some(in_doubt(last)),
            (None, Some(predecessor)) => longest_of(predecessor).map(in_doubt),
            // R22: the chain has yet to be given the tokens.
            (None, None) if self.start.term.life() < self.term.life() => None,
            // Whatever a log has past the start is void, but shows that the batch at the start was acknowledged. Without
            // such proof a map is not enough, since a registry can be lost with a term that few disks have saved (R8).
            (None, None) => {
                let joined = testimonies.iter().filter(|it| it.standing != Standing::NotJoined).count();
                let is_final = joined >= self.quorum || longest_of(self.start.term) > Some(self.start);
                Some(Newest { position: self.start, is_final })
            }
        }
    }

    /// How far a log that ends at `last` is worth reading, if the reader accepts an answer without proof. `None` if it
    /// has no batch: an empty disk does not show that there are no backups. Nor does one from before an abandonment.
    pub fn last_known(&self, last: Position) -> Option<Position> {
        let is_void = self.predecessor.is_none() && last.term < self.term && last > self.start;
        let is_ours = last != Position::default() && last.term.life() == self.term.life();
        is_ours.then_some(if is_void { self.start } else { last })
    }

    fn rules_out_later_terms(&self, testimonies: &[Testimony]) -> bool {
        let unfenced = testimonies.iter().filter(|it| it.standing != Standing::Fenced).count();
        let remounted = testimonies.iter().filter(|it| !it.same_mount).count();
        unfenced >= self.quorum || testimonies.len() - remounted.min(self.rolled_back) >= self.quorum
    }
}
