//! Checkpoints: snapshots of a supernode's whole state on disk, which let its log be trimmed (R3).
//!
//! As in an LSM tree, a checkpoint is a short stack of *runs*: immutable files, each sorted by address. A new
//! checkpoint keeps the older runs of the previous one, and adds a run with what has changed since them. So its cost is
//! in proportion to the change, the log can be kept short, and the children of a split begin by sharing their parent's
//! files.

mod reader;
mod run;
#[cfg(test)]
mod tests;
mod writer;

use serde::{Deserialize, Serialize};

pub use self::{
    reader::{Children, Part, Reader, children_on_page},
    run::{Checking, ReadAt, Run},
    writer::{Delta, Writer},
};
use crate::{
    limits::Limits,
    map::Position,
    state::{State, index_bytes},
};

pub const MAX_RUNS: usize = 12;
/// The log is kept to one part in this many of the runs' size, because writers wait while a new leader replays it or a
/// stand-in copies it.
const RUNS_PER_LOG: u64 = 128;
/// More than a round result adds to the log for one block.
const ROUND_RESULT_BYTES_PER_ROW: u64 = 64;

/// Identifies a state and its exact bytes. A log that has been trimmed begins with one of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: Position,
    /// Oldest first.
    pub runs: Vec<Run>,
    /// The size of the state without its entries, mostly roots and containers. Every new run has a full copy of that.
    rest_bytes: u64,
}

/// A checkpoint's sizes, which decide when the next checkpoint is due.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Weight {
    position: Position,
    pub bytes: u64,
    rest_bytes: u64,
    rows: u64,
    children: u64,
}

impl Checkpoint {
    pub fn weight(&self) -> Weight {
        let sum = |of: fn(&Run) -> u64| self.runs.iter().map(of).fold(0, u64::saturating_add);
        Weight {
            position: self.position,
            bytes: sum(|run| run.bytes),
            rest_bytes: self.rest_bytes,
            rows: sum(|run| run.rows),
            children: sum(|run| run.children),
        }
    }

    /// How many of its runs the next checkpoint keeps. Each is over twice the size of all that is written after it, so
    /// an entry is written again only a few times in its life.
    pub fn runs_to_keep(&self, log_bytes: u64, state: &State, thorough: bool) -> usize {
        if thorough || self.weight().is_stale(state, false) {
            return 0;
        }
        let (mut kept, mut newer_bytes) = (&self.runs[..], log_bytes.saturating_add(self.rest_bytes));
        while let [older @ .., newest] = kept
            && (newest.bytes / 2 <= newer_bytes || kept.len() >= MAX_RUNS)
        {
            (kept, newer_bytes) = (older, newer_bytes.saturating_add(newest.bytes));
        }
        kept.len()
    }
}

/// Whether a log is half way to its limit. Its next checkpoint then waits for no budget and no other work (R19).
pub fn is_overdue((log_bytes, max_log_bytes): (u64, u64)) -> bool {
    log_bytes > max_log_bytes / 2
}

impl Weight {
    /// Whether a new checkpoint is due. None is written to save less than `least_bytes`, unless it replaces what has an old
    /// format. `thorough` means that an
    /// operator is waiting for space.
    pub fn is_due(&self, log_bytes: u64, state: &State, least_bytes: u64, thorough: bool) -> bool {
        let tolerated = if thorough { self.bytes / 16 } else { self.tolerated_log_bytes() };
        self.position < state.converts_through
            || log_bytes > tolerated.max(least_bytes)
            || (self.bytes > least_bytes && self.is_stale(state, thorough))
    }

    /// The log length at which backpressure on clients begins (R19). It is over twice the length at which the next
    /// checkpoint is due, and allows for a round result on every block, so that no round stalls a backup.
    pub fn max_log_bytes(&self, least_bytes: u64, limits: &Limits) -> u64 {
        let due_bytes = self.tolerated_log_bytes().max(least_bytes);
        let round_result_bytes = self.rows.saturating_mul(ROUND_RESULT_BYTES_PER_ROW);
        due_bytes.saturating_mul(2).saturating_add(round_result_bytes).saturating_add(limits.log_backlog_bytes)
    }

    fn tolerated_log_bytes(&self) -> u64 {
        (self.bytes / RUNS_PER_LOG).max(self.rest_bytes / 2)
    }

    /// Whether too much of the checkpoint is dead, has been superseded, or belongs to the other child of a split.
    fn is_stale(&self, state: &State, thorough: bool) -> bool {
        let live = state.index.bytes();
        index_bytes(self.rows, self.children).saturating_sub(live) > live / if thorough { 16 } else { 2 }
    }
}
