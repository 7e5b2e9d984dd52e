//! Between coordinators and nodes.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_api::{AdminCommand, AdminReply, AuditEvent, Ungoverned};
use gridvault_protocol::{
    delta::MapDelta,
    lineage::Acceptor,
    map::{Holder, Map, NodeId, Position, Term},
    prefix::Prefix,
    report::NodeReport,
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
    5: Fence => Position, on Control;
    6: Adopt => (), on Append;
    7: Deltas => u64, on Control;
    8: ReadTrend => Vec<Sample>, on Background;
    9: Prepare => Acceptor, on Control;
    13: ProbeNodes => BTreeMap<NodeId, NodeReport>, on Background;
}

/// To every coordinator, from a node that has not been probed lately. Those that stand by may ignore it.
///
/// The reply says why the active one cannot govern the node, if its registry is the reason.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register(pub NodeReport);

/// To every coordinator, from a gateway. Those that stand by answer `NotNow`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit {
    pub command: AdminCommand,
    /// Enters the map with the order, if that is obeyed.
    pub audit_event: Option<Box<AuditEvent>>,
}

/// To every coordinator, from a node that shows the web page. Those that stand by answer `NotNow`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadTrend(pub Span);

/// To every coordinator, from a gateway that these nodes have not answered. Those that stand by answer `NotNow`.
///
/// The reply waits until each has answered a probe that was sent after this came, or is down and so left out.
///
/// Before data is called unavailable it also goes to a few nodes, each of which probes these itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeNodes(pub Vec<NodeId>);

/// The heartbeat, which can also carry a whole map. It never waits for a disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Probe {
    /// The name of the coordinator that governs, or `None` from whoever only wants the report.
    pub coordinator: Option<String>,
    /// Ignored unless it is of the node's grid, and descends from the one that it has (R8).
    pub map: Option<Arc<Map>>,
    /// From a coordinator: answers are late all over the grid, so wait so many times as long before blaming anyone.
    pub slack: u8,
    /// From a coordinator: nodes whose answers are overdue. The report is to say what is known of them.
    pub doubted: Vec<NodeId>,
    /// From a coordinator.
    pub bulletin: Bulletin,
}

/// The changes of the map since one that the node is thought to have. The reply is the version that it then has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Deltas(pub Vec<Arc<MapDelta>>);

/// The newest map that a node has: for rebuilding a lost registry, and for a node that no coordinator reaches.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedMap {
    /// Only if this node would take it. The default takes any.
    pub asker: Acceptor,
}

/// R8: a rebuild of the registry asks a node to promise that it takes no map from before this generation's.
///
/// The reply is the node's state until then. It has promised, durably, if that state knew only lower generations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepare {
    pub generation: u64,
}

/// R5: has a disk durably refuse all further batches of a term. The reply is where its log ends.
///
/// That may be short of the term's start, or in a void tail of an earlier term. Fails with `Fenced` if the disk has
/// already joined a later term, and with `Disk` if it is asked again and cannot read its last batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fence {
    pub holder: Holder,
    pub prefix: Prefix,
    pub term: Term,
}

/// R5: has a disk that is fenced for `term` make its log durably reach `end`, copying from the first of `sources`
/// that has it. A log that already passes through `end` is left as it is.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Adopt {
    pub holder: Holder,
    pub prefix: Prefix,
    pub term: Term,
    pub end: Position,
    /// With where they listen, since the receiver's map may be older.
    pub sources: Vec<(Holder, String)>,
}
