//! Messages about [which supernodes have which keys](gridvault_protocol::names).

use std::time::Duration;

use gridvault_block::Domain;
use gridvault_protocol::{
    map::{GridId, Leader},
    names::{Edition, Names},
    prefix::Prefix,
};
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    170: ReadNames => (Edition, Names), on Background;
    171: FindKeys => Vec<Prefix>, on Ask;
}

/// How long [`FindKeys`] waits for heartbeats. Those of all nodes that work take less.
pub const PATIENCE: Duration = Duration::from_secs(1);

/// The coordinator asks a leader whose heartbeat shows another edition than it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadNames {
    pub leader: Leader,
    pub max_bytes: u32,
}

/// A gateway asks every coordinator. The answer covers all supernodes but those that had no such key at some moment after
/// the request came in. Standby coordinators answer `NotNow`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindKeys {
    pub grid: GridId,
    pub readable: Domain,
    pub prefix: String,
}
