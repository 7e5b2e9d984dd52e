//! A dry run of rebalancing: what adding or draining nodes would move, without moving anything.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{Planned, Preview};

use super::{HealthView, Layout, Refusal, admit, balance::plan_by_shares, drain, plan, succession::split};
use crate::{
    map::{DiskId, Holder, Map, NodeId, NodeInfo, Slot},
    report::{DiskReport, NodeReport},
};

const MAX_ADDED: u32 = 1000;

/// What it would take to add `add` nodes like those that are up, and to drain those named.
pub fn preview(
    map: &Map,
    reports: &BTreeMap<NodeId, NodeReport>,
    add: u32,
    drained: &[String],
) -> Result<Preview, Refusal> {
    if add > MAX_ADDED {
        return Err(Refusal::TooManyAdded(MAX_ADDED));
    }
    let now = HealthView::new(map, reports);
    let (mut after, mut all) = (map.clone(), reports.clone());
    for report in hypothetical_nodes(reports, add) {
        all.insert(admit(&mut after, &report, |_| false)?, report);
    }
    for name in drained {
        drain(&mut after, name)?;
    }
    // By the time that anything has moved, the homes that are up will have their slots back.
    after.sidelined.clear();
    for prefix in map.supernodes.keys() {
        for slot in after.supernodes.get_mut(prefix).into_iter().flat_map(|supernode| &mut supernode.slots) {
            if let Some((home, mount)) = slot.absent_owner.and_then(|home| Some((home, now.mount(home)?))) {
                *slot = Slot::new(home, Some(mount));
            }
        }
    }
    let health_view = HealthView::new(&after, &all);
    // Only the first plan knows how full the disks are.
    let without_room = plan(&after, &health_view).stranded_slots;
    settle_at_once(&mut after, &health_view);

    let mut planned = Planned { splits: (after.supernodes.len() - map.supernodes.len()) as u32, ..Planned::default() };
    let mut used = BTreeMap::<Holder, f64>::new();
    for parent in map.supernodes.values() {
        let slot_bytes = now.contents(parent).ok_or(Refusal::SizeUnknown)?.slot_bytes();
        for descendant in after.descendants(parent.prefix) {
            let bytes = slot_bytes as f64 * descendant.prefix.share() / parent.prefix.share();
            for (old, new) in parent.slots.iter().zip(&descendant.slots) {
                *used.entry(new.owner).or_default() += bytes;
                if old.home() != new.home() {
                    planned.moves += 1;
                    planned.bytes = planned.bytes.saturating_add(bytes as u64);
                }
            }
        }
    }
    let disks = Layout::new(&after, &health_view).disks;
    let fullest =
        used.iter().filter_map(|(holder, bytes)| Some(bytes / disks.get(holder)?.capacity)).fold(0.0, f64::max);
    let stranded = after.slots().filter(|slot| disks.get(&slot.owner).is_some_and(|disk| disk.draining));
    let stranded_slots = stranded.count().max(without_room) as u32;
    Ok(Preview { planned, fullest_percent: (100.0 * fullest).ceil() as u32, stranded_slots })
}

/// Makes up reports for `count` empty nodes, each modelled on a node that is up.
fn hypothetical_nodes(reports: &BTreeMap<NodeId, NodeReport>, count: u32) -> impl Iterator<Item = NodeReport> {
    let one_host = reports.values().map(|report| &report.info.host).collect::<BTreeSet<_>>().len() == 1;
    (0..count).zip(reports.values().cycle()).map(move |(number, model)| {
        let name = format!("new node {number}");
        let host = if one_host { model.info.host.clone() } else { name.clone() };
        let disks = model.disks.iter().map(|disk| {
            let id = DiskId(xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), disk.id.0));
            DiskReport { id, used_bytes: 0, full: false, failed: false, ..*disk }
        });
        let (disks, info) = (disks.collect(), NodeInfo { name: name.clone(), host, ..model.info.clone() });
        NodeReport { info, disks, leading: Vec::new(), ..model.clone() }
    })
}

/// Carries out the balancer's plans on the map alone, as if there were no data.
pub(super) fn settle_at_once(map: &mut Map, health_view: &HealthView) {
    loop {
        let plan = plan_by_shares(map, health_view);
        if plan.is_empty() {
            return;
        }
        plan.splits.iter().for_each(|prefix| split(map, *prefix));
        // What was planned for a supernode that has just split is planned again for its children.
        for step in &plan.moves {
            _ = map.supernodes.entry(step.prefix).and_modify(|supernode| {
                let slot = &mut supernode.slots[usize::from(step.slot)];
                *slot = Slot::new(step.to, health_view.mount(step.to));
            });
        }
        for (&prefix, &leader) in &plan.leaders {
            _ = map.supernodes.entry(prefix).and_modify(|supernode| supernode.leader = leader);
        }
    }
}
