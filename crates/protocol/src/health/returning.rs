//! Disks that have come back, and that readers do not use yet. A block is not called lost while one of those may have
//! its fragments (R20).

use serde::{Deserialize, Serialize};

use crate::{
    map::{DiskId, Map, NodeId, Supernode},
    prefix::Prefix,
    report::NodeReport,
};

/// A working disk's containers of one chain, about which it has yet to get the leaders' last word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unswept {
    pub disk: DiskId,
    pub chain: Prefix,
    /// The slots that those files belong to.
    pub slots: Vec<u8>,
}

/// Whether a node that is a member, or is about to be, has files of `supernode` that the map may yet come to name.
pub fn is_returning(report: &NodeReport, supernode: &Supernode, map: &Map, is_up: impl Fn(NodeId) -> bool) -> bool {
    let mut ours = report.unswept.iter().filter(|it| it.chain.covers(supernode.prefix));
    ours.any(|Unswept { disk, slots, .. }| match map.holder_of(*disk) {
        // It was given up, and is about to be listed again.
        None => true,
        // It has moved here, or is a copy that is about to get an id of its own. A node that is down keeps its disks.
        Some(holder) if map.nodes[&holder.node].info.name != report.info.name => is_up(holder.node),
        // A leader that has lost blocks asks for any disk that offers it a file.
        Some(_) => slots.iter().filter_map(|it| supernode.slots.get(usize::from(*it))).any(|slot| !slot.names(*disk)),
    })
}
