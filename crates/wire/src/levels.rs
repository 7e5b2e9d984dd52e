//! Messages about the grid's [`Level`], and the programs that its daemons run (R26).

use gridvault_api::{Daemon, Level, Program};
use gridvault_protocol::map::Holder;
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    240: AwaitLevel => (), on Background;
    241: AskDaemons => Vec<Daemon>, on Background;
    242: NoteEndpoint => (), on Background;
}

/// Asks a peer to reply once its disk bears the level, so that no program which lacks that will mount the disk. It fails
/// with `NotNow` if the disk gets no such map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitLevel {
    pub holder: Holder,
    pub level: Level,
}

/// Asks any coordinator, active or not, for its own program and those of the S3 endpoints that it has lately heard of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskDaemons;

/// A gateway tells every coordinator of an S3 endpoint that is running.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteEndpoint {
    pub name: String,
    pub program: Program,
}
