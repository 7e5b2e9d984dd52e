//! The state of a grid, from its map and from what its nodes say just now.

use std::collections::BTreeMap;

use gridvault_api::Status;

use crate::{
    map::{Map, NodeId},
    report::NodeReport,
};

/// `reports` holds the nodes that have just answered.
pub fn status(_map: &Map, _reports: &BTreeMap<NodeId, NodeReport>) -> Status {
    Status::default()
}
