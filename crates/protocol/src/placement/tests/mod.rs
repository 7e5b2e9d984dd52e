//! Tests of placement, on a grid whose nodes do at once whatever the map asks.

mod extremes;
mod failures;
mod growth;
mod homes;
mod lineage;
mod properties;
mod world;

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::Status;
use gridvault_block::ReceiptKey;

use super::*;
use crate::{
    SLOTS,
    map::{DiskId, GridId, Holder, Map, Mount, NodeId, NodeInfo, Position, Settings, Supernode},
    prefix::Prefix,
    report::{ChainReport, Condition, Contents, DiskReport, NodeReport, Survey},
};

const TB: u64 = 1 << 40;

/// Node `number`, on a host of its own, with one disk.
fn node(number: u64, rack: u64, capacity_bytes: u64) -> NodeReport {
    let name = format!("n{number}");
    let (peer_endpoint, gateway_endpoint) = (format!("{name}:1"), format!("{name}:2"));
    let disk = DiskReport {
        id: DiskId(number),
        mount: Mount(0),
        capacity_bytes,
        used_bytes: 0,
        headroom_bytes: 0,
        limit_bytes: capacity_bytes - capacity_bytes / 32,
        full: false,
        failed: false,
        remounting: false,
        is_alias: false,
        timing: Default::default(),
    };
    NodeReport {
        unclosable: Vec::new(),
        program: Default::default(),
        info: NodeInfo { host: name.clone(), rack: format!("r{rack}"), name, peer_endpoint, gateway_endpoint },
        map: None,
        disks: vec![disk],
        failed_folders: Vec::new(),
        leading: Vec::new(),
        oldest_receipt: None,
        coordinator: Some("coordinator".into()),
        clock: Default::default(),
        sweep_due: false,
        usage: Default::default(),
        served: Default::default(),
        pinged: Vec::new(),
        unnoted: Default::default(),
        slow_folders: Vec::new(),
        kept_files: Vec::new(),
        unswept: Vec::new(),
        governance: Default::default(),
    }
}

pub(crate) fn alike(numbers: std::ops::Range<u64>) -> impl Iterator<Item = NodeReport> {
    numbers.map(|number| node(number, 0, TB))
}

struct Grid {
    map: Map,
    up: BTreeMap<NodeId, NodeReport>,
    on_probation: BTreeSet<Holder>,
    cut_off: BTreeSet<NodeId>,
    /// Spread evenly over all addresses.
    compressed_bytes: u64,
    /// More bytes, each lot spread evenly under a prefix.
    clusters: Vec<(Prefix, u64)>,
    /// The shares of all the slots that have changed owner.
    moved: f64,
    /// Off where nodes fail so fast that previous owners must stand in for other slots.
    checks_previous_owners: bool,
}

impl Grid {
    fn new(nodes: impl IntoIterator<Item = NodeReport>) -> Self {
        Self::with(Settings::default(), nodes)
    }

    fn with(settings: Settings, nodes: impl IntoIterator<Item = NodeReport>) -> Self {
        let nodes: Vec<_> = nodes.into_iter().collect();
        let map = form(GridId(1), ReceiptKey([0; 32]), Default::default(), settings, 0, &nodes).unwrap();
        let up = map.nodes.keys().copied().zip(nodes).collect();
        let mut grid = Self {
            map,
            up,
            on_probation: BTreeSet::new(),
            cut_off: BTreeSet::new(),
            compressed_bytes: 0,
            clusters: Vec::new(),
            moved: 0.0,
            checks_previous_owners: true,
        };
        grid.work();
        grid
    }

    fn add(&mut self, nodes: impl IntoIterator<Item = NodeReport>) {
        for report in nodes {
            self.up.insert(admit(&mut self.map, &report, |_| true).unwrap(), report);
        }
    }

    fn health_view(&self) -> HealthView {
        let mut health_view = HealthView::new(&self.map, &self.up);
        (health_view.on_probation, health_view.cut_off) = (self.on_probation.clone(), self.cut_off.clone());
        health_view
    }

    fn status(&self) -> Status {
        crate::status::status(&self.map, &self.up, Default::default())
    }

    fn first(&self) -> Supernode {
        self.map.supernodes.values().next().unwrap().clone()
    }

    fn kill(&mut self, node: NodeId) -> NodeReport {
        self.up.remove(&node).unwrap()
    }

    fn restart(&mut self, node: NodeId, mut report: NodeReport) {
        report.disks.iter_mut().for_each(|disk| disk.mount.0 += 1);
        self.up.insert(node, report);
        refresh(&mut self.map, &self.up);
    }

    fn disk(&mut self, node: NodeId) -> &mut DiskReport {
        &mut self.up.get_mut(&node).unwrap().disks[0]
    }

    fn end_terms(&mut self, causes: impl IntoIterator<Item = (Prefix, Cause)>) {
        let health_view = self.health_view();
        let mut layout = Layout::new(&self.map, &health_view);
        for (prefix, cause) in causes {
            let old = self.map.supernodes[&prefix].clone();
            end_term(&mut self.map, &health_view, &mut layout, (prefix, old.term), Position::default(), &cause);
            for new in self.map.descendants(prefix) {
                let moved = old.slots.iter().zip(&new.slots).filter(|(old, new)| old.owner != new.owner);
                self.moved += moved.count() as f64 * new.prefix.share();
                if self.checks_previous_owners {
                    assert_no_node_holds_two_slots(&self.map, new);
                }
            }
        }
    }

    /// Gives a new term to each supernode that would be different for it.
    fn fail_over(&mut self) {
        let (health_view, cause) = (self.health_view(), Cause::default());
        let layout = Layout::new(&self.map, &health_view);
        let all = self.map.supernodes.values();
        let due = all.filter(|supernode| successor(&self.map, &health_view, &layout, supernode, &cause) != **supernode);
        let due = due.inspect(|it| assert!(!has_sound_peers(&health_view, it), "the coordinator would skip {it:?}"));
        self.end_terms(due.map(|supernode| (supernode.prefix, cause.clone())).collect::<Vec<_>>());
    }

    /// Leaders fill every live owner that is not just standing in, and say so.
    fn work(&mut self) {
        let health_view = self.health_view();
        for report in self.up.values_mut() {
            (report.map, report.leading) = (Some((self.map.grid, self.map.version)), Vec::new());
            report.disks.iter_mut().for_each(|disk| disk.used_bytes = 0);
        }
        for supernode in self.map.supernodes.values() {
            let lots = self.clusters.iter().copied().chain([(Prefix::ALL, self.compressed_bytes)]);
            let lots = lots.filter(|(under, _)| under.overlaps(supernode.prefix));
            let part = |under: Prefix| (supernode.prefix.share() / under.share()).min(1.0);
            let compressed_bytes = lots.map(|(under, bytes)| (bytes as f64 * part(under)) as u64).sum::<u64>();
            let filled = supernode.slots.each_ref().map(|slot| health_view.serves(slot) && slot.absent_owner.is_none());
            let spread = std::array::from_fn(|index| {
                let slot = &supernode.slots[index];
                slot.mount.filter(|_| filled[index]).map(|mount| (slot.owner, mount))
            });
            for (owner, _) in spread.iter().flatten() {
                let disks = &mut self.up.get_mut(&owner.node).unwrap().disks;
                disks.iter_mut().find(|disk| disk.id == owner.disk).unwrap().used_bytes += compressed_bytes / 9;
            }
            let Some(leader) = self.up.get_mut(&supernode.leading_slot().owner.node) else { continue };
            leader.leading.push(ChainReport {
                prefix: supernode.prefix,
                term: supernode.term,
                condition: Condition::Open,
                contents: Some(Contents { compressed_bytes, blocks: compressed_bytes >> 16, ..Contents::default() }),
                survey: Some(Survey { spreads: vec![spread], caught_up: filled, ..Survey::default() }),
                ..ChainReport::default()
            });
        }
    }

    fn release(&mut self, overdue: bool) {
        let health_view = self.health_view();
        drop_previous_owners(&mut self.map, &health_view, |_| overdue);
    }

    fn settle(&mut self) {
        for _ in 0..100 {
            self.fail_over();
            self.work();
            self.release(true);
            if self.status().settled {
                return;
            }
            let health_view = self.health_view();
            let planned_changes = plan(&self.map, &health_view).planned_changes(&self.map, &health_view);
            let asked: Vec<_> = planned_changes.keys().copied().collect();
            self.end_terms(planned_changes.into_iter().map(|(prefix, planned_change)| {
                (prefix, Cause { planned_change: Some(planned_change), ..Cause::default() })
            }));
            for supernode in asked.into_iter().flat_map(|prefix| self.map.descendants(prefix)) {
                assert!(supernode.slots.iter().filter(|slot| !slot.previous_owners.is_empty()).count() <= 2);
            }
        }
        panic!("the grid does not settle: {:?}", plan(&self.map, &self.health_view()));
    }

    /// The load of the fullest disk, as a multiple of the mean.
    fn fullest(&self) -> f64 {
        let layout = Layout::new(&self.map, &self.health_view());
        layout.disks.values().map(|disk| disk.load_with(0.0)).fold(0.0, f64::max) / layout.mean_load
    }
}

fn assert_no_node_holds_two_slots(map: &Map, supernode: &Supernode) {
    let mut slot_of = BTreeMap::new();
    for (index, slot) in supernode.slots.iter().enumerate() {
        for holder in slot.holders().filter(|holder| !map.is_forgotten(*holder)) {
            assert_eq!(*slot_of.entry(holder.node).or_insert(index), index, "R12 is broken in {supernode:?}");
        }
    }
}
