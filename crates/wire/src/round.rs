//! A collection round, between the coordinator and the leaders, and among the leaders.
//!
//! A round is a list of levels. In each, every supernode applies what was sent to it in the level before, and works
//! out what it sends in turn. All of that is a pure function of frozen state (R18), so any message may be repeated, by
//! any coordinator, and a new leader replays its own part from what the others have kept.

use gridvault_block::{Address, Epoch};
pub use gridvault_protocol::round::Phase;
use gridvault_protocol::{map::Leader, prefix::Prefix, region::Region};
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    10: Step => Region, on Background;
    11: Conclude => Conclusion, on Background;
    12: Pull => Pulled, on Copy;
}

/// A phase begins with a level that has no senders, and ends with one in which nobody sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Level {
    pub phase: Phase,
    /// Holds every supernode that sent this one something in the level before.
    pub senders: Region,
}

/// Has a leader work through `levels`, as far as it has not yet. The reply holds all that it sends to in the last.
///
/// The first step may be sent only once every supernode has entered `epoch`. `NotNow` means that some sender has a
/// new leader, which has yet to be sent the step and replay its part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub leader: Leader,
    pub epoch: Epoch,
    pub levels: Vec<Level>,
}

/// The same for the whole round, after which the leader makes its round result durable, unless it is already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conclude(pub Step);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conclusion {
    /// True if the round had no audit.
    pub audit_agrees: bool,
}

/// Asks a node what some of its leaders sent, in one level, to the blocks under `prefix`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    /// Each with the address from which its changes have yet to be pulled.
    pub leaders: Vec<(Leader, Address)>,
    pub epoch: Epoch,
    pub level: u32,
    pub prefix: Prefix,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pulled {
    /// Each block, and by how much its count changes.
    pub changes: Vec<(Address, u64)>,
    /// Unless that was all: the index of the first leader that has more, and the address from which it has.
    pub more: Option<(u32, Address)>,
}
