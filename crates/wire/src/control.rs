//! Control-plane messages between coordinators and nodes: heartbeats, map updates, admin commands and fencing.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use gridvault_api::{AdminCommand, AdminReply, AuditEvent, Level, Ungoverned};
use gridvault_protocol::{
    delta::MapDelta,
    detector::Latency,
    lineage::Acceptor,
    map::{DiskId, GridId, Holder, Map, NodeId, Position, Term},
    prefix::Prefix,
    report::NodeReport,
    roll_call::Roll,
    status::Bulletin,
    trend::{Sample, Span},
};
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    1: Register => Option<Ungoverned>, on Control;
    2: Submit => AdminReply, on Background;
    3: Probe => NodeReport, on Control;
    4: SavedMap => Option<Arc<Map>>, on Control;
    5: Fence => LogEnd, on Control;
    6: Adopt => (), on Append;
    7: Deltas => u64, on Control;
    8: ReadTrend => Vec<Sample>, on Background;
    9: Prepare => Acceptor, on Control;
    13: ProbeNodes => BTreeMap<NodeId, NodeReport>, on Background;
    14: Echo => Bytes, on Copy;
    15: LastAcknowledged => Option<Position>, on Control;
    19: Form => Formed, on Background;
    75: WaitingForDisks => Vec<NodeReport>, on Background;
    71: ConfirmLoss => (), on Background;
}

/// A node that has not been probed lately sends this to every coordinator. Standby coordinators may ignore it.
///
/// If the node rejects the active coordinator's registry, the reply says why.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register(pub NodeReport);

/// Asks a coordinator for the latest registrations of the nodes that have no usable disk, and so answer no request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WaitingForDisks;

/// `gridvault coordinator form` sends this to any one coordinator, which makes a grid unless its registry has one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Form {
    /// How many nodes to wait for, if not as many as the coordinator was told.
    pub nodes: Option<u32>,
    /// Unset if the caller knows that there has been a grid. An empty registry is then refused.
    pub may_create: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Formed {
    pub map: Arc<Map>,
    /// This request has made the grid.
    pub is_new: bool,
}

/// A gateway sends an admin command to every coordinator. Standby coordinators answer `NotNow`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit {
    pub command: AdminCommand,
    /// Says whose command it is. If the command is accepted, this event is stored in the map together with it, unless
    /// it is only a preview.
    pub audit_event: Option<Box<AuditEvent>>,
}

/// A node that serves the web page asks every coordinator for the history of the grid's metrics. Standby coordinators
/// answer `NotNow`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTrend(pub Span);

/// A gateway asks every coordinator to probe nodes that have not answered the gateway. Standby coordinators answer
/// `NotNow`.
///
/// The reply comes once each of the nodes has answered a new probe, or is down. Nodes that are down are left out.
///
/// Before a gateway reports data as unavailable, it also sends this to a few other nodes, which probe for themselves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeNodes(pub Vec<NodeId>);

/// A gateway asks every coordinator before it calls a block lost (R20). It succeeds if no disk but these `holders`, each
/// with its slot, is about to be read for the supernode. Standby coordinators answer `NotNow`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmLoss {
    pub prefix: Prefix,
    pub holders: Vec<(u8, Holder)>,
}

/// Before a gateway believes peers that have restarted, it asks every coordinator for a batch that their supernode is
/// known to have acknowledged (R7). `None` from one that has just started, and will soon know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastAcknowledged {
    pub grid: GridId,
    pub prefix: Prefix,
}

/// Has a node send these bytes back, to show that its network passes large packets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Echo(pub Bytes);

/// The coordinator's heartbeat, which can also carry a whole map. Its handler never waits for a disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Probe {
    /// The name of the active coordinator, or `None` if the sender only wants the node's report.
    pub coordinator: Option<String>,
    /// The node ignores this map unless it is of the node's grid and descends from the node's own map (R8).
    pub map: Option<Arc<Map>>,
    /// From a coordinator: the grid's latency, with which timeouts grow.
    pub latency: Latency,
    /// From a coordinator: the nodes to ping, until the next heartbeat.
    pub suspects: Vec<NodeId>,
    /// From a coordinator: the receiver's disks that have lately been found slow, for it to name in the status.
    pub slow_disks: Vec<DiskId>,
    /// From a coordinator: grid-wide facts for the status and for clients' errors, such as how long repair will wait.
    pub bulletin: Bulletin,
    /// From a coordinator: the outcome of its last roll call, if the receiver's gateway may still give hits by that.
    pub roll: Option<Arc<Roll>>,
}

/// The changes to the map since the version that the node is thought to have. The reply is the node's version
/// afterwards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deltas(pub Vec<Arc<MapDelta>>);

/// Asks a node for its newest map. The sender is rebuilding a lost registry, or is a node that no coordinator reaches.
/// A node that can read neither its identity nor its map asks the active coordinator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedMap {
    /// The map is returned only if this acceptor would accept it. The default accepts any map.
    pub asker: Acceptor,
}

/// The first phase of a registry rebuild (R8): asks a node to promise that it will reject maps from before
/// `generation`.
///
/// The reply is the node's state before the request. If that state knew only lower generations, the node has durably
/// promised.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub generation: u64,
}

/// Fencing (R5): makes a disk durably refuse all further batches of a term.
///
/// Fails with `Fenced` if the disk has already joined a later term, and with `Disk` if it is asked again and cannot
/// read its last batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence {
    pub holder: Holder,
    pub prefix: Prefix,
    pub term: Term,
}

/// A fenced disk's answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LogEnd {
    /// Where the disk's log ends. That may be before the term's start, or in the discarded tail of an earlier term.
    pub last: Position,
    /// See [`gridvault_protocol::placement::Fenced::taken`].
    pub taken: Position,
    /// See [`gridvault_protocol::placement::Fenced::may_be_longer`].
    pub may_be_longer: bool,
}

/// The step after fencing (R5): makes a disk that is fenced for `term` extend its log durably to `end`, by copying from
/// the first of `sources` that has it. A log that already contains `end` is left as it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Adopt {
    pub holder: Holder,
    pub prefix: Prefix,
    pub term: Term,
    pub end: Position,
    /// Each source comes with its network address, since the receiver's map may be too old to have it.
    pub sources: Vec<(Holder, String)>,
    /// The grid's, which the disk must bear before it copies anything (R26).
    pub level: Level,
}
