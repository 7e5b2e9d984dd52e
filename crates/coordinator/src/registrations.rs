//! Nodes that ask to be let in: new ones, and those that no coordinator has probed lately.

use std::{collections::BTreeMap, time::Duration};

use gridvault_api::RegistryFault;
use gridvault_protocol::{map::Map, report::NodeReport};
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
            all.insert(report.info.name.clone(), (Instant::now(), report));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// The recent ones. `None` if some node has said that it belongs to a grid, however long ago.
    pub fn founders(&self) -> Option<Vec<NodeReport>> {
        let all = self.0.lock();
        all.values().all(|(_, report)| report.map.is_none()).then(|| recent(all.clone()))
    }

    /// Why each of the recent ones would not take `map`, if it would not.
    pub fn objections(&self, map: &Map) -> Vec<RegistryFault> {
        let mut all = self.0.lock();
        all.retain(|_, (at, _)| at.elapsed() < LASTS);
        all.values().filter_map(|(_, report)| report.objection(map)).collect()
    }

    /// Removes the recent ones that would take `map`, and returns them.
    pub fn take(&self, map: &Map) -> Vec<NodeReport> {
        recent(self.0.lock().extract_if(.., |_, (_, report)| report.objection(map).is_none()).collect())
    }
}

fn recent(all: BTreeMap<String, (Instant, NodeReport)>) -> Vec<NodeReport> {
    all.into_values().filter(|(at, _)| at.elapsed() < LASTS).map(|(_, report)| report).collect()
}
