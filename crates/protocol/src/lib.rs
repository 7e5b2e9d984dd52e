//! The grid's protocol: its data types and decisions, as pure functions and state machines with no clock, socket or
//! disk. The `node` and `coordinator` crates do the I/O. Rule numbers such as R5 refer to docs/design.md.
//!
//! Where to start:
//!
//! - **A write.** The [`map`] says which supernode stores a block, and which peer leads it. The leader applies
//!   Reed-Solomon [`erasure`] coding, and replicates a [`manifest`] to all 12 peers. Applying the manifests in order
//!   gives the supernode's [`state`], which includes the deduplication index. A [`checkpoint`] lets the log be trimmed.
//! - **A failover.** Nodes [`report`] to the coordinator, whose [`detector`] finds what has failed. [`placement`]
//!   decides where the failed term ends and which disks form the next. [`lineage`] prevents split brain between
//!   coordinators.
//! - **Repair.** A leader takes a [`survey`] of its disks, which tells it the [`health`] of each container. It plans
//!   [`maintenance`] from that, and finally [`release`]s the files that are no longer needed.
//! - **Garbage collection.** Once an epoch, a [`round`] updates the reference counts. The [`state`] drops the blocks
//!   that have been unreferenced for long enough.

// A simulated run must depend only on its seed, so the bans in clippy.toml apply here.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod abandonment;
pub mod access;
pub mod checkpoint;
pub mod checksum;
pub mod clock;
pub mod delta;
pub mod detector;
pub mod domains;
pub mod erasure;
pub mod frame;
pub mod health;
mod id_map;
pub mod last_night;
pub mod leaderless;
pub mod limits;
pub mod lineage;
pub mod locate;
pub mod maintenance;
pub mod manifest;
pub mod map;
pub mod migrate;
pub mod names;
pub mod nearby;
pub mod placement;
pub mod prefix;
pub mod read_ration;
pub mod region;
pub mod release;
pub mod report;
pub mod rescue;
pub mod roll_call;
pub mod round;
mod rows;
pub mod self_survey;
pub mod served;
pub mod spill;
pub mod state;
pub mod status;
pub mod stored;
pub mod survey;
pub mod trend;
pub mod usage;
mod varint;

/// The number of peers in a supernode, which is also the number of erasure-coded fragments of a block.
pub const SLOTS: usize = 12;
/// The number of peers needed to end or confirm a term. No block needs more [fragments](erasure::Payload) than that.
pub const QUORUM: usize = 9;
/// A term ends only if this many of its own disks answer, however many have been given up (R5). Two majorities overlap,
/// so disks that have fallen behind cannot go on by themselves.
pub const MAJORITY: usize = SLOTS / 2 + 1;
/// A disk gives up a log that it cannot read only if this many other owners have theirs (R3, R5). Three of those may have
/// rot that nobody has found yet, and three more may fail.
pub const MIN_OTHER_LOGS: usize = 7;

/// A coverage mark: logs that a rare path was taken, so that tests can prove that they reached it.
pub fn mark(mark: &'static str) {
    tracing::debug!(target: "mark", mark);
}

/// Logs that so many bytes were erasure coded or decoded, so that the simulator can charge the CPU time for them.
fn note_coding(bytes: usize) {
    tracing::trace!(target: "coding", bytes);
}

/// Asserts an invariant of one of the design's rules, in release builds too. A panic aborts a node or a coordinator, and
/// the grid fails over, which is safer than going on with a bug that could destroy data.
///
/// Assert only what this process has itself computed, and do so before the result is stored or sent. No request, reply
/// or file may be able to make the condition false: every node could receive or replay the same input, and stop.
#[macro_export]
macro_rules! invariant {
    ($rule:literal, $holds:expr, $($broken:tt)+) => {
        assert!(
            $holds,
            "invariant {} is broken: {}. This is a bug in Gridvault, and the process stops to protect the data.",
            $rule,
            format_args!($($broken)+),
        )
    };
}
