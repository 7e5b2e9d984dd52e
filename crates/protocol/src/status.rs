//! The state of a grid, from its map and from what its nodes say just now.
//!
//! It errs on the side of worry: nothing counts unless its holder has just answered, under the mount that was checked.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::{CollectionStatus, Health, Margin, NodeStatus, Planned, Status, SupernodeStatus};

use crate::{
    QUORUM, SLOTS,
    map::{Card, Holder, Map, NodeId, Standing, Supernode},
    report::{Condition, Contents, Doubt, NodeReport, Survey},
    steering::{Outlook, Plan, plan},
};

/// `reports` holds the nodes that have just answered.
pub fn status(map: &Map, reports: &BTreeMap<NodeId, NodeReport>) -> Status {
    // Whoever answers at a dead node's address is not that node.
    let genuine = reports.iter().filter(|(node, report)| {
        let member = map.nodes.get(*node).filter(|member| member.standing != Standing::Forgotten);
        member.is_some_and(|member| member.card.name == report.card.name)
            && report.map.is_none_or(|(grid, _)| grid == map.grid)
    });
    let reports: BTreeMap<&NodeId, &NodeReport> = genuine.collect();
    let outlook = Outlook::new(map, reports.clone());
    let all = || map.supernodes.values();
    let surveys = || all().map(|supernode| outlook.survey(supernode));
    // A client can describe 2^64 bytes in a few dozen blocks, so no sum here may be trusted to fit.
    let sum = |field: fn(Contents) -> u64| {
        all().map(|supernode| field(contents(supernode, &outlook))).fold(0, u64::saturating_add)
    };

    let supernodes: Vec<_> = all().map(|supernode| supernode_status(map, &outlook, supernode)).collect();
    let nodes = node_statuses(map, &outlook, &reports);
    let health = supernodes.iter().map(|supernode| supernode.health).min().unwrap_or_default();
    let plan = plan(map, &outlook);
    let settled = health == Health::Healthy
        && !map.loss_suspected
        && supernodes.iter().all(|supernode| supernode.moving_slots == 0 && !supernode.splitting)
        && surveys().flatten().all(|survey| !survey.rewriting)
        && nodes.iter().all(|node| node.drained || !node.draining)
        && reports.values().all(|report| is_swept(map, report))
        && all().filter_map(|one| outlook.chain(one)).all(|chain| chain.laggards.is_empty() && !chain.isolated)
        && plan.is_empty();
    let has_verdict = |contents: Contents| contents.has_verdict && contents.epoch == map.collection.epoch;
    Status {
        health,
        settled,
        writable: supernodes.iter().all(|supernode| supernode.writable),
        margin: margin(map, &outlook),
        epoch: map.collection.epoch,
        blocks: sum(|contents| contents.blocks),
        lost_blocks: surveys().flatten().map(|survey| lost_blocks(survey, &outlook)).fold(0, u64::saturating_add),
        doubtful_blocks: surveys().flatten().map(|it| doubtful_blocks(it, &outlook)).fold(0, u64::saturating_add),
        logical_bytes: sum(|contents| contents.logical_bytes),
        packed_bytes: sum(|contents| contents.packed_bytes),
        stored_bytes: nodes.iter().map(|node| node.used_bytes).fold(0, u64::saturating_add),
        pending_bytes: surveys().flatten().map(|survey| survey.pending_bytes).fold(0, u64::saturating_add),
        planned: Planned {
            splits: plan.splits.len() as u32,
            moves: plan.moves.len() as u32,
            bytes: plan.moves.iter().map(|step| outlook.slot_bytes(step.prefix)).fold(0, u64::saturating_add),
        },
        seconds_left: seconds_left(map, &outlook, &plan),
        collection: CollectionStatus {
            verdicts: all().filter(|supernode| has_verdict(contents(supernode, &outlook))).count() as u32,
            condemned_bytes: sum(|contents| contents.condemned_bytes),
            garbage_bytes: sum(|contents| contents.garbage_bytes),
            compacted: surveys().map(|survey| Some(survey?.compacted)).min().flatten().unwrap_or_default(),
            audited: map.collection.audited,
            audit_failed: map.collection.audit_failed,
        },
        scrubbed: surveys().map(|survey| Some(survey?.scrubbed)).min().flatten().unwrap_or_default(),
        budget_bytes_per_second: map.settings.budget_bytes_per_second,
        coordinator: coordinator(&reports),
        nodes,
        supernodes,
    }
}

fn contents(supernode: &Supernode, outlook: &Outlook) -> Contents {
    outlook.chain(supernode).and_then(|chain| chain.contents).unwrap_or_default()
}

/// A leader calls lost whatever it cannot reach. A status knows better, when it has heard from those who may hold it.
fn doubtful_blocks(survey: &Survey, outlook: &Outlook) -> u64 {
    let stands = |doubt: &&Doubt| slots_alive(&doubt.unheard, outlook).len() >= doubt.slots_needed;
    survey.doubts.iter().filter(stands).map(|doubt| doubt.blocks).fold(0, u64::saturating_add)
}

fn lost_blocks(survey: &Survey, outlook: &Outlook) -> u64 {
    survey.lost_blocks.saturating_sub(doubtful_blocks(survey, outlook))
}

fn slots_alive(holders: &[(u8, Holder)], outlook: &Outlook) -> BTreeSet<usize> {
    holders.iter().filter(|(_, holder)| outlook.disk(*holder).is_some()).map(|(slot, _)| usize::from(*slot)).collect()
}

/// Whether holders have failed since the survey, so many that some container cannot be read.
fn has_shrunk(survey: &Survey, outlook: &Outlook) -> bool {
    let unheard = slots_alive(&survey.unheard, outlook);
    // One that was short when surveyed is either counted as lost blocks, or is of a log that peers are joining.
    survey.spreads.iter().filter(|spread| spread.iter().flatten().count() >= QUORUM).any(|spread| {
        let is_held = |slot: &usize| spread[*slot].is_some_and(|(holder, mount)| outlook.mount(holder) == Some(mount));
        (0..SLOTS).filter(|slot| is_held(slot) || unheard.contains(slot)).count() < QUORUM
    })
}

/// Counts only what each node has to write, so it is a lower bound.
fn seconds_left(map: &Map, outlook: &Outlook, plan: &Plan) -> u64 {
    let mut to_write = BTreeMap::<NodeId, u64>::new();
    let mut add =
        |node, bytes: u64| _ = to_write.entry(node).and_modify(|sum| *sum = sum.saturating_add(bytes)).or_insert(bytes);
    for step in &plan.moves {
        add(step.to.node, outlook.slot_bytes(step.prefix));
    }
    for supernode in map.supernodes.values() {
        let Some(survey) = outlook.survey(supernode) else { continue };
        let lacking = survey.caught_up.iter().filter(|caught_up| !**caught_up).count() as u64;
        for (slot, caught_up) in supernode.slots.iter().zip(survey.caught_up) {
            let to_fill = if caught_up { 0 } else { survey.pending_bytes / lacking };
            let to_filter = contents(supernode, outlook).inherited_bytes / QUORUM as u64;
            add(slot.owner.node, to_fill.saturating_add(to_filter));
        }
    }
    to_write.into_values().max().unwrap_or(0).div_ceil(map.settings.budget_bytes_per_second.max(1))
}

/// Whether the node has this very map, and has deleted what that lets it.
fn is_swept(map: &Map, report: &NodeReport) -> bool {
    report.map == Some((map.grid, map.version)) && !report.sweep_due
}

/// The one that most nodes have heard from.
fn coordinator(reports: &BTreeMap<&NodeId, &NodeReport>) -> Option<String> {
    let names = tally(reports.values().filter_map(|report| report.coordinator.as_ref()));
    names.into_iter().max_by_key(|(_, count)| *count).map(|(name, _)| name.clone())
}

fn tally<T: Ord>(items: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

/// Each set of nodes on which some of the supernode's blocks depend.
fn holdings(supernode: &Supernode, outlook: &Outlook) -> Vec<Vec<NodeId>> {
    match outlook.survey(supernode) {
        Some(survey) if !survey.spreads.is_empty() => {
            survey.spreads.iter().map(|spread| outlook.holding(spread).collect()).collect()
        }
        // Until the leader has looked, only owners that the map does not show as behind are counted on.
        _ => {
            let sure = supernode.slots.iter().filter(|slot| outlook.serves(slot) && !outlook.is_behind(slot));
            vec![sure.map(|slot| slot.owner.node).collect()]
        }
    }
}

fn supernode_status(map: &Map, outlook: &Outlook, supernode: &Supernode) -> SupernodeStatus {
    let name = |holder: Holder| map.nodes.get(&holder.node).map(|member| member.card.name.clone()).unwrap_or_default();
    let slots = &supernode.slots;
    let fragments = holdings(supernode, outlook).iter().map(Vec::len).min().unwrap_or(0);
    let up = slots.iter().filter(|slot| outlook.disk(slot.owner).is_some()).count();
    let serving = slots.iter().all(|slot| outlook.serves(slot));
    let survey = outlook.survey(supernode);
    // Spreads leave out damaged blocks, and one of those may have been acknowledged just before its leader died.
    let caught_up = |survey: &Survey| !survey.mending && survey.caught_up.iter().all(|caught_up| *caught_up);
    let health = match survey {
        _ if up < QUORUM => Health::Unavailable,
        Some(survey) if lost_blocks(survey, outlook) > 0 || has_shrunk(survey, outlook) => Health::Unavailable,
        Some(survey) if fragments == SLOTS && serving && caught_up(survey) && survey.lost_blocks == 0 => {
            Health::Healthy
        }
        _ => Health::Degraded,
    };
    let moving =
        |index: &usize| !slots[*index].formers.is_empty() || survey.is_some_and(|survey| !survey.caught_up[*index]);
    let contents = contents(supernode, outlook);
    SupernodeStatus {
        prefix: supernode.prefix.to_string(),
        term: supernode.term.0,
        leader: name(supernode.leading_slot().owner),
        peers: slots.iter().map(|slot| name(slot.owner)).collect(),
        health,
        writable: serving
            && outlook.chain(supernode).is_some_and(|chain| chain.condition == Condition::Open)
            && slots.iter().all(|slot| outlook.disk(slot.owner).is_some_and(|disk| !disk.full)),
        fragments: fragments as u32,
        blocks: contents.blocks,
        packed_bytes: contents.packed_bytes,
        splitting: contents.inherited_bytes > 0 || survey.is_some_and(|survey| survey.inherits),
        moving_slots: (0..SLOTS).filter(moving).count() as u32,
    }
}

fn margin(map: &Map, outlook: &Outlook) -> Margin {
    if map.supernodes.values().filter_map(|supernode| outlook.survey(supernode)).any(|survey| survey.lost_blocks > 0) {
        return Margin::default();
    }
    let holdings: Vec<_> = map.supernodes.values().flat_map(|supernode| holdings(supernode, outlook)).collect();
    // The worst case is to lose first those that hold the most.
    let losable = |domain: fn(&Card) -> &String| {
        let each = holdings.iter().map(|nodes| {
            let members = nodes.iter().filter_map(|node| map.nodes.get(node));
            let mut held: Vec<_> = tally(members.map(|member| domain(&member.card))).into_values().collect();
            held.sort_unstable();
            let mut left = nodes.len();
            let survives = |lost: &&usize| {
                left -= **lost;
                left >= QUORUM
            };
            held.iter().rev().take_while(survives).count() as u32
        });
        each.min().unwrap_or(0)
    };
    Margin { nodes: losable(|card| &card.name), hosts: losable(|card| &card.host), racks: losable(|card| &card.rack) }
}

fn node_statuses(map: &Map, outlook: &Outlook, reports: &BTreeMap<&NodeId, &NodeReport>) -> Vec<NodeStatus> {
    let slots = || map.supernodes.values().flat_map(|supernode| &supernode.slots);
    let owned = tally(slots().map(|slot| slot.owner.node));
    let held = tally(slots().flat_map(|slot| slot.holders()).map(|holder| holder.node));
    let members = map.nodes.iter().filter(|(_, member)| member.standing != Standing::Forgotten);
    let statuses = members.map(|(&node, member)| {
        let report = reports.get(&node);
        let draining = member.standing == Standing::Draining;
        let disks = report.map_or(&[][..], |report| &report.disks);
        let missing = member.disks.keys().filter(|id| disks.iter().all(|disk| disk.id != **id));
        let missing = if outlook.is_up(node) { missing.count() } else { 0 };
        NodeStatus {
            name: member.card.name.clone(),
            up: report.is_some(),
            used_bytes: disks.iter().map(|disk| disk.used_bytes).fold(0, u64::saturating_add),
            capacity_bytes: match report {
                Some(_) => disks.iter().map(|disk| disk.capacity_bytes).fold(0, u64::saturating_add),
                None => member.disks.values().copied().fold(0, u64::saturating_add),
            },
            host: member.card.host.clone(),
            rack: member.card.rack.clone(),
            disks: member.disks.len().max(disks.len()) as u32,
            failed_disks: (missing + disks.iter().filter(|disk| disk.failed).count()) as u32,
            slots: owned.get(&node).copied().unwrap_or(0) as u32,
            draining,
            drained: draining && !held.contains_key(&node) && report.is_none_or(|report| is_swept(map, report)),
            usage: report.map(|report| report.usage).unwrap_or_default(),
        }
    });
    statuses.collect()
}
