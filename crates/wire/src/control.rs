//! Between coordinators and nodes.

use std::{collections::BTreeMap, sync::Arc};

use gridvault_api::{Deed, Order, Ticket};
use gridvault_protocol::{
    delta::MapDelta,
    map::{Holder, Map, NodeId, Position, Term},
    prefix::Prefix,
    report::NodeReport,
    status::Bulletin,
    trend::{Sample, Span},
};
use serde::{Deserialize, Serialize};

use crate::rpc::requests;

requests! {
    1: Register => (), on Control;
    2: Submit => Ticket, on Background;
    3: Probe => NodeReport, on Control;
    4: SavedMap => Option<Arc<Map>>, on Control;
    5: Fence => Position, on Control;
    6: Adopt => (), on Append;
    7: Deltas => u64, on Control;
    8: Recall => Vec<Sample>, on Background;
    9: LastLook => u64, on Control;
    13: AskAfter => BTreeMap<NodeId, NodeReport>, on Background;
    14: Reserve => u64, on Control;
}

/// To every coordinator, from a node that has not been probed lately. Those that stand by may ignore it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Register(pub NodeReport);

/// To every coordinator, from a gateway. Those that stand by answer `NotNow`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submit {
    pub order: Order,
    /// Enters the map with the order, if that is obeyed.
    pub deed: Option<Box<Deed>>,
}

/// To every coordinator, from a node that shows the web page. Those that stand by answer `NotNow`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recall(pub Span);

/// To every coordinator, from a gateway that these nodes have not answered. Those that stand by answer `NotNow`.
///
/// The reply waits until each has answered a probe that was sent after this came, or is down and so left out.
///
/// Before data is called unavailable it also goes to a few nodes, each of which probes these itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskAfter(pub Vec<NodeId>);

/// The heartbeat, which can also carry a whole map. It never waits for a disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Probe {
    /// The active coordinator's name, or `None` from a gateway that only wants the report.
    pub coordinator: Option<String>,
    /// Ignored unless it is of the node's grid and newer than the one that it has (R8).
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
    /// Only if its version is higher than this.
    pub after: u64,
}

/// R8: the version of a node's map, just before a lost registry is rebuilt.
///
/// A node that was not heard may have a newer map, whose terms the rebuilt one lacks. So this node pledges to take only
/// the rebuilt map, or a later. A restart may forget that: a new mount joins no older term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastLook {
    /// The version that it is making.
    pub rebuilt: u64,
}

/// R8: a rebuild claims a generation. The reply is the highest that was reserved before, and comes once this is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reserve(pub u64);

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
