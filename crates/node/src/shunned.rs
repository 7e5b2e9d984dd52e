//! A short memory of failed nodes, so that requests can avoid them.

use std::{collections::BTreeMap, time::Duration};

use gridvault_protocol::map::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;

const SHUN_FOR: Duration = Duration::from_secs(3);

/// Nodes that have lately failed or been slow to answer. They are asked last.
#[derive(Default)]
pub struct Shunned(Mutex<BTreeMap<NodeId, Instant>>);

impl Shunned {
    pub fn add(&self, node: NodeId) {
        self.0.lock().insert(node, Instant::now() + SHUN_FOR);
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().values().all(|until| *until <= Instant::now())
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.0.lock().get(&node).is_some_and(|until| Instant::now() < *until)
    }
}
