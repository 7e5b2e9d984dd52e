//! The grid's decisions, as pure functions and state machines with no clock, socket or disk.

pub mod map;
pub mod prefix;
pub mod report;
pub mod status;
pub mod steering;

/// The peers of a supernode, and the fragments of a block.
pub const SLOTS: usize = 12;
/// The fragments that a block can be read from, and the peers that it takes to end or confirm a term.
pub const QUORUM: usize = 9;
