//! Registrations: nodes that ask to join, because they are new or no coordinator has probed them recently.

use std::{collections::BTreeMap, time::Duration};

use gridvault_api::RegistryFault;
use gridvault_protocol::{map::Map, report::NodeReport};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A node that has not registered again within this is taken to have gone away.
const LASTS: Duration = Duration::from_secs(3);
const MAX: usize = 4096;

/// The latest registration of each node, by name.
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

    /// The recently registered nodes, from which a new grid can be formed. `None` if any registered node already
    /// belongs to a grid.
    pub fn founders(&self) -> Option<Vec<NodeReport>> {
        let all = self.0.lock();
        all.values().all(|(_, report)| report.map.is_none()).then(|| recent(all.clone()))
    }

    /// The objections of the recently registered nodes that would reject `map`.
    pub fn objections(&self, map: &Map) -> Vec<RegistryFault> {
        let mut all = self.0.lock();
        all.retain(|_, (at, _)| at.elapsed() < LASTS);
        all.values().filter_map(|(_, report)| report.objection(map)).collect()
    }

    /// Removes and returns the recently registered nodes that would accept `map`.
    pub fn take(&self, map: &Map) -> Vec<NodeReport> {
        recent(self.0.lock().extract_if(.., |_, (_, report)| report.objection(map).is_none()).collect())
    }
}

fn recent(all: BTreeMap<String, (Instant, NodeReport)>) -> Vec<NodeReport> {
    all.into_values().filter(|(at, _)| at.elapsed() < LASTS).map(|(_, report)| report).collect()
}
