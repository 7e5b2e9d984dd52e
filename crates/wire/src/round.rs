//! The messages of a garbage collection round, between the coordinator and the leaders, and among the leaders.
//!
//! A round updates reference counts down the trees of blocks, one level at a time. In each level, every supernode
//! applies the count changes that it was sent in the previous level, and computes the changes that it sends in turn.
//! Those are a pure function of frozen state (R18). So any coordinator may repeat any message, and a new leader replays
//! its own part from what the other leaders have kept.

use gridvault_block::{Address, Epoch};
pub use gridvault_protocol::round::{Phase, Recounting, RoundId};
use gridvault_protocol::{map::Leader, prefix::Prefix, region::Region};
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    10: Step => Region, on Background;
    11: Conclude => Conclusion, on Background;
    12: Pull => Pulled, on Copy;
}

/// One level of a round. A phase begins with a level that has no senders, and ends with a level in which nobody sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Level {
    pub phase: Phase,
    /// A region that includes every supernode that sent the receiver changes in the previous level.
    pub senders: Region,
}

/// Makes a leader compute those of `levels` that it has not computed yet. The reply is a region that includes every
/// supernode that the leader sends changes to in the last level.
///
/// The first step may be sent only once every supernode has entered `epoch`. `NotNow` means that some sender has a
/// new leader, which has yet to be sent the step and replay its part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub leader: Leader,
    pub epoch: Epoch,
    pub recounting: Option<Recounting>,
    pub levels: Vec<Level>,
}

impl Step {
    pub fn round(&self) -> RoundId {
        RoundId::new(self.epoch, self.recounting.as_ref())
    }
}

/// A [`Step`] with all the round's levels, after which the leader makes its round result durable, if it has not
/// already.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conclude(pub Step);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conclusion {
    /// Whether the audit agreed with the reference counts. Also true if the round had no audit.
    pub audit_agrees: bool,
    /// A recount has found references to blocks that this supernode lacks.
    pub misses_blocks: bool,
}

/// Asks a node for the count changes that some of its leaders sent, in one level, to the blocks under `prefix`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pull {
    /// Each leader, with the address at which to resume pulling its changes.
    pub leaders: Vec<(Leader, Address)>,
    pub round: RoundId,
    pub level: u32,
    pub prefix: Prefix,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pulled {
    /// Each block, and by how much its reference count changes.
    pub changes: Vec<(Address, u64)>,
    /// Where to resume if the reply is incomplete: the index of the first leader that has more changes, and the next
    /// address.
    pub more: Option<(u32, Address)>,
}
