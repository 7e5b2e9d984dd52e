//! How nodes and disks join and leave a grid. A node is known by its name.

use std::collections::{BTreeMap, BTreeSet};

use super::Outlook;
use crate::{
    SLOTS,
    map::{DiskId, Holder, Map, Member, NodeId, Slot, Standing},
    report::NodeReport,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("{0} belongs to another grid; empty its disks if it is to join this one")]
    OtherGrid(String),
    #[error("a node named {0} is already running; give the second one another name")]
    NameInUse(String),
    #[error("{name} has a disk that belongs to {owner}; run it under that name, or forget {owner} first")]
    DiskInUse { name: String, owner: String },
    #[error(
        "{0} was forgotten, and may hold fragments of lost blocks, which joining would delete; empty it to let it in"
    )]
    MayHoldLostBlocks(String),
    #[error("there is no node named {0}")]
    NoSuchNode(String),
    #[error("{0} is up with all its disks; drain it and stop it before forgetting it")]
    StillUp(String),
    #[error("without {0} there would be fewer than 12 nodes; add one first")]
    TooFewLeft(String),
    #[error("at most {0} nodes can be previewed")]
    TooManyAdded(u32),
}

/// Takes in a node that has registered: a new one, or a known one at a new address.
pub fn admit(map: &mut Map, report: &NodeReport, is_up: impl Fn(NodeId) -> bool) -> Result<NodeId, Refusal> {
    let name = &report.card.name;
    if report.map.is_some_and(|(grid, _)| grid != map.grid) {
        return Err(Refusal::OtherGrid(name.clone()));
    }
    let mut others = map.nodes.values().filter(|member| member.card.name != *name);
    if let Some(owner) = others.find(|member| report.disks.iter().any(|disk| member.disks.contains_key(&disk.id))) {
        return Err(Refusal::DiskInUse { name: name.clone(), owner: owner.card.name.clone() });
    }
    let node = named(map, name).unwrap_or(NodeId(map.nodes.get_max().map_or(0, |(last, _)| last.0.saturating_add(1))));
    let card = report.card.clone();
    let member = map.nodes.entry(node).or_insert(Member { card, disks: BTreeMap::new(), standing: Standing::Active });
    if member.standing == Standing::Forgotten {
        if report.map.is_some() && map.loss_suspected {
            return Err(Refusal::MayHoldLostBlocks(name.clone()));
        }
        member.standing = Standing::Active;
    } else if member.card.peer_endpoint != report.card.peer_endpoint && is_up(node) {
        return Err(Refusal::NameInUse(name.clone()));
    }
    describe(member, report);
    Ok(node)
}

/// Brings the members up to date with what those that are up say of themselves.
pub fn refresh<'a>(map: &mut Map, reports: impl IntoIterator<Item = (&'a NodeId, &'a NodeReport)>) {
    let mut missing = BTreeSet::new();
    for (&node, report) in reports {
        let Some(known) = map.nodes.get(&node).filter(|member| member.standing != Standing::Forgotten) else {
            continue;
        };
        let mut member = known.clone();
        describe(&mut member, report);
        // A disk asks for releases as its node's. With two nodes, it would delete for one what it holds for the other.
        let is_taken = |disk: &DiskId| map.nodes.values().any(|other| other.disks.contains_key(disk));
        member.disks.retain(|disk, _| known.disks.contains_key(disk) || !is_taken(disk));
        missing.extend(member.disks.keys().map(|&disk| Holder { node, disk }).filter(|holder| !has(report, *holder)));
        if member != *known {
            map.nodes.insert(node, member);
        }
    }
    if !missing.is_empty() {
        for holder in map.slots().flat_map(Slot::holders) {
            missing.remove(&holder);
        }
    }
    for holder in missing {
        _ = map.nodes.entry(holder.node).and_modify(|member| _ = member.disks.remove(&holder.disk));
    }
}

fn describe(member: &mut Member, report: &NodeReport) {
    member.card.clone_from(&report.card);
    for disk in report.disks.iter().filter(|disk| !disk.failed) {
        let capacity = member.disks.entry(disk.id).or_insert(disk.capacity_bytes);
        // Some file systems' size wavers, and every change of the map is sent to every node.
        if capacity.abs_diff(disk.capacity_bytes) > *capacity / 50 {
            *capacity = disk.capacity_bytes;
        }
    }
}

fn has(report: &NodeReport, holder: Holder) -> bool {
    report.disks.iter().any(|disk| disk.id == holder.disk)
}

fn named(map: &Map, name: &str) -> Result<NodeId, Refusal> {
    let found = map.nodes.iter().find(|(_, member)| member.card.name == name);
    found.map(|(node, _)| *node).ok_or_else(|| Refusal::NoSuchNode(name.into()))
}

pub fn drain(map: &mut Map, name: &str) -> Result<(), Refusal> {
    let node = named(map, name)?;
    let others = map.nodes.iter().filter(|(other, member)| **other != node && member.standing == Standing::Active);
    if others.count() < SLOTS {
        return Err(Refusal::TooFewLeft(name.into()));
    }
    if let Some(member) = map.nodes.get_mut(&node).filter(|member| member.standing == Standing::Active) {
        member.standing = Standing::Draining;
    }
    Ok(())
}

/// Gives up a node that is down, or the missing and failed disks of one that is up.
pub fn forget(map: &mut Map, outlook: &Outlook, name: &str) -> Result<(), Refusal> {
    let node = named(map, name)?;
    let Some(member) = map.nodes.get_mut(&node) else { return Ok(()) };
    let before = member.disks.len();
    member.disks.retain(|&disk, _| outlook.disk(Holder { node, disk }).is_some());
    if !outlook.is_up(node) {
        member.standing = Standing::Forgotten;
    } else if member.disks.len() == before {
        return Err(Refusal::StillUp(name.into()));
    }
    Ok(())
}
