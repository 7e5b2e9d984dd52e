//! Nodes that ask to be let in: new ones, and those that no coordinator has probed lately.

use std::{collections::BTreeMap, time::Duration};

use gridvault_protocol::report::NodeReport;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A node that has not registered again within this is taken to have gone away.
const LASTS: Duration = Duration::from_secs(3);
const MAX: usize = 4096;

/// By name.
#[derive(Default)]
pub struct Registrations(Mutex<BTreeMap<String, (Instant, NodeReport)>>);

impl Registrations {
    pub fn note(&self, report: NodeReport) {
        let mut all = self.0.lock();
        if all.len() >= MAX {
            all.retain(|_, (at, _)| at.elapsed() < LASTS);
        }
        if all.len() < MAX {
            all.insert(report.card.name.clone(), (Instant::now(), report));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// The recent ones. Unless some node has said that it belongs to a grid, however long ago: the error is its name.
    pub fn founders(&self) -> Result<Vec<NodeReport>, String> {
        let all = self.0.lock();
        match all.values().find(|(_, report)| report.map.is_some()) {
            Some((_, member)) => Err(member.card.name.clone()),
            None => Ok(recent(all.clone())),
        }
    }

    /// The recent ones. None are left.
    pub fn take(&self) -> Vec<NodeReport> {
        recent(std::mem::take(&mut self.0.lock()))
    }
}

fn recent(all: BTreeMap<String, (Instant, NodeReport)>) -> Vec<NodeReport> {
    all.into_values().filter(|(at, _)| at.elapsed() < LASTS).map(|(_, report)| report).collect()
}
