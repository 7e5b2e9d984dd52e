//! Registrations: nodes that ask to join, because they are new or no coordinator has probed them recently.

use std::{collections::BTreeMap, time::Duration};

use gridvault_api::RegistryFault;
use gridvault_protocol::{
    map::{GridId, Map},
    report::NodeReport,
};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A node that has not registered again within this is taken to have gone away.
const LASTS: Duration = Duration::from_secs(3);
const MAX: usize = 4096;

#[derive(Default)]
pub struct Registrations {
    /// Like `latest`, of the nodes that have files to offer. These stay when they are taken.
    with_unswept: Mutex<BTreeMap<String, (Instant, NodeReport)>>,
    /// The latest registration of each node, by name.
    latest: Mutex<BTreeMap<String, (Instant, NodeReport)>>,
    /// The nodes that only say why they cannot join yet.
    without_disks: Mutex<BTreeMap<String, (Instant, NodeReport)>>,
}

impl Registrations {
    pub fn note(&self, report: NodeReport) {
        match report.unswept[..] {
            [] => drop(self.with_unswept.lock().remove(&report.info.name)),
            _ => insert(&mut self.with_unswept.lock(), report.clone()),
        }
        insert(&mut self.latest.lock(), report);
    }

    /// The recently registered nodes that have files which they have yet to offer to a leader.
    pub fn with_unswept(&self) -> Vec<NodeReport> {
        let mut all = self.with_unswept.lock();
        all.retain(|_, (at, _)| at.elapsed() < LASTS);
        recent(all.clone())
    }

    pub fn note_without_disks(&self, report: NodeReport) {
        let mut all = self.without_disks.lock();
        all.retain(|_, (at, _)| at.elapsed() < LASTS);
        insert(&mut all, report);
    }

    pub fn without_disks(&self) -> Vec<NodeReport> {
        recent(self.without_disks.lock().clone())
    }

    pub fn is_empty(&self) -> bool {
        self.latest.lock().is_empty()
    }

    pub fn has_one_of(&self, grid: GridId) -> bool {
        let is_of_it = |report: &NodeReport| report.map.is_some_and(|(of, _)| of == grid);
        self.latest.lock().values().any(|(at, report)| at.elapsed() < LASTS && is_of_it(report))
    }

    /// The nodes that have registered recently.
    pub fn recent(&self) -> Vec<NodeReport> {
        recent(self.latest.lock().clone())
    }

    /// The objections of the recently registered nodes that would reject `map`.
    pub fn objections(&self, map: &Map) -> Vec<RegistryFault> {
        let mut all = self.latest.lock();
        all.retain(|_, (at, _)| at.elapsed() < LASTS);
        all.values().filter_map(|(_, report)| report.objection(map)).collect()
    }

    /// Removes and returns the recently registered nodes that would accept `map`.
    pub fn take(&self, map: &Map) -> Vec<NodeReport> {
        recent(self.latest.lock().extract_if(.., |_, (_, report)| report.objection(map).is_none()).collect())
    }
}

fn insert(all: &mut BTreeMap<String, (Instant, NodeReport)>, report: NodeReport) {
    if all.len() >= MAX {
        all.retain(|_, (at, _)| at.elapsed() < LASTS);
    }
    if all.len() < MAX {
        all.insert(report.info.name.clone(), (Instant::now(), report));
    }
}

fn recent(all: BTreeMap<String, (Instant, NodeReport)>) -> Vec<NodeReport> {
    all.into_values().filter(|(at, _)| at.elapsed() < LASTS).map(|(_, report)| report).collect()
}
