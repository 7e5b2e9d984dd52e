//! The grid's decisions, as pure functions and state machines with no clock, socket or disk.

pub mod access;
pub mod checkpoint;
pub mod delta;
pub mod erasure;
pub mod frame;
pub mod limits;
pub mod lineage;
pub mod locate;
pub mod maintenance;
pub mod manifest;
pub mod map;
pub mod placement;
pub mod prefix;
pub mod region;
pub mod regroup;
pub mod release;
pub mod report;
pub mod round;
mod rows;
pub mod served;
pub mod spill;
pub mod state;
pub mod status;
pub mod survey;
pub mod trend;
mod varint;

/// The peers of a supernode, and the fragments of a block.
pub const SLOTS: usize = 12;
/// The fragments that a block can be read from, and the peers that it takes to end or confirm a term.
pub const QUORUM: usize = 9;

/// Notes that a rare path was taken, so that tests can prove that they reached it.
pub fn mark(mark: &'static str) {
    tracing::debug!(target: "mark", mark);
}
