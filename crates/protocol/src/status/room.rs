//! The part of the margin of writes that is about the other nodes: they must be twelve, and have room for all that is
//! rebuilt on them.

use std::collections::BTreeMap;

use gridvault_api::can_hold;

use super::takes_writes;
use crate::{
    QUORUM, SLOTS,
    id_map::IdMap,
    map::{Map, NodeId},
    placement::{FULL_ENOUGH, HealthView},
    report::NodeReport,
};

/// A node that could be given slots.
struct Node<'a> {
    id: NodeId,
    /// Its host and its rack.
    places: [&'a str; 2],
    /// What its disks may be filled to.
    bytes: f64,
}

pub(super) struct Room<'a> {
    nodes: Vec<Node<'a>>,
    /// What one slot of each supernode takes in all.
    slot_bytes: f64,
}

impl<'a> Room<'a> {
    pub fn of(map: &'a Map, health_view: &HealthView, reports: &BTreeMap<&NodeId, &NodeReport>) -> Self {
        // Only the coordinator makes a node a peer, and a peer must fetch its log.
        let is_governed = |it: &&NodeReport| it.coordinator.is_some() && !it.governance.cannot_call;
        let (mut sizes, mut used) = (BTreeMap::<NodeId, f64>::new(), 0.0);
        for (holder, disk) in health_view.working_disks() {
            used += disk.used_bytes as f64;
            if takes_writes(disk)
                && !health_view.unresponsive.contains(&holder)
                && !health_view.holds_up_writes(holder)
                && map.is_active(holder.node)
                && reports.get(&holder.node).is_some_and(is_governed)
            {
                *sizes.entry(holder.node).or_default() += (FULL_ENOUGH * disk.limit_bytes as f64).max(1.0);
            }
        }
        let node = |(id, bytes)| Node { id, bytes, places: [&map.nodes[&id].info.host, &map.nodes[&id].info.rack] };
        let slot_bytes = health_view.slot_bytes_of_all.max(used / SLOTS as f64);
        Self { nodes: sizes.into_iter().map(node).collect(), slot_bytes }
    }

    /// How many of the `domains`, up to `most`, may fail. The worst are those with the most nodes or the most room, or those
    /// in the smallest host or rack, whose other nodes must take their slots (R12).
    pub fn losable(&self, domains: &IdMap<NodeId, NodeId>, most: u32) -> u32 {
        let sizes = [0, 1].map(|level| {
            let places = self.places(level, &|_| true).into_iter();
            BTreeMap::from_iter(places.map(|(place, nodes)| (place, nodes.into_iter().sum::<f64>())))
        });
        let mut totals = BTreeMap::<NodeId, [f64; 4]>::new();
        for node in &self.nodes {
            let [count, bytes, host, rack] = totals.entry(domains[&node.id]).or_default();
            (*count, *bytes) = (*count + 1.0, *bytes + node.bytes);
            [*host, *rack] = [0, 1].map(|level| -sizes[level][node.places[level]]);
        }
        let losable_by = |order: usize| {
            let mut worst = Vec::from_iter(&totals);
            worst.sort_by(|(_, a), (_, b)| b[order].total_cmp(&a[order]).then(b[1].total_cmp(&a[1])));
            let is_enough = |lost: &u32| {
                self.is_enough(&|node| worst.iter().take(*lost as usize).all(|(it, _)| **it != domains[&node]))
            };
            (1..=most).take_while(is_enough).count() as u32
        };
        (0..4).map(losable_by).min().unwrap_or(0)
    }

    fn places(&self, level: usize, stays: &dyn Fn(NodeId) -> bool) -> BTreeMap<&str, Vec<f64>> {
        let mut places = BTreeMap::<_, Vec<_>>::new();
        for node in self.nodes.iter().filter(|node| stays(node.id)) {
            places.entry(node.places[level]).or_default().push(node.bytes);
        }
        places
    }

    /// Whether the nodes that stay can hold all data, within the limits of hosts and racks that would still apply.
    fn is_enough(&self, stays: &dyn Fn(NodeId) -> bool) -> bool {
        (0..2).all(|level| {
            let places = Vec::from_iter(self.places(level, stays).into_values());
            let before = Vec::from_iter(self.places(level, &|_| true).into_values());
            let limit = SLOTS - QUORUM;
            // Placement goes by whole capacities, which are somewhat larger.
            let is_limited = can_hold(&places, limit, 0.0) && can_hold(&before, limit, self.slot_bytes / 2.0);
            can_hold(&places, if is_limited { limit } else { SLOTS }, self.slot_bytes)
        })
    }
}
