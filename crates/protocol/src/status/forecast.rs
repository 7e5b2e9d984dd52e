//! Estimates when repair, moves and splits will finish, or says what blocks them.

use std::{collections::BTreeMap, time::Duration};

use gridvault_api::{Health, Obstacle, Status};

use super::contents;
use crate::{
    QUORUM, SLOTS,
    map::{Holder, Map, Membership, NodeId, Supernode},
    placement::{HealthView, NEARLY_FULL, Plan},
};

/// Fills in the status's `obstacle`, `repair_wait_seconds` and `seconds_left`. Its other fields must already be set.
pub fn forecast(status: &mut Status, map: &Map, health_view: &HealthView, plan: &Plan, rebuild_in: Option<Duration>) {
    if status.settled {
        status.seconds_left = Some(0);
        return;
    }
    status.obstacle = obstacle(status, map, health_view, plan);
    if status.obstacle.is_some() {
        return;
    }
    // A coordinator that has named no time has only just begun to wait.
    let wait = rebuild_in.unwrap_or(map.settings.rebuild_after).as_secs_f64().ceil() as u64;
    let is_waiting =
        map.supernodes.values().any(|it| (0..SLOTS).any(|slot| waits_for_absent_owner(map, health_view, it, slot)));
    status.repair_wait_seconds = if is_waiting { wait } else { 0 };
    status.seconds_left = Some(copying_seconds(map, health_view, plan).max(status.repair_wait_seconds));
}

fn obstacle(status: &Status, map: &Map, health_view: &HealthView, plan: &Plan) -> Option<Obstacle> {
    let is_active = |node: &NodeId| map.nodes.get(node).is_some_and(|member| member.membership == Membership::Active);
    let needs_new_map =
        !plan.is_empty() || map.slots().any(|slot| !health_view.serves(slot) || slot.absent_owner.is_some());
    if status.health == Health::Unavailable {
        Some(Obstacle::Fragments)
    } else if health_view.working_nodes().into_iter().filter(is_active).count() < SLOTS {
        Some(Obstacle::Nodes)
    } else if status.doubtful_blocks > 0 {
        Some(Obstacle::Network)
    } else if plan.stranded_slots > 0 || lacks_space(map, health_view) || waits_for_room(map, health_view) {
        Some(Obstacle::Room)
    } else if status.coordinator.is_none() && needs_new_map {
        Some(Obstacle::Coordinator)
    } else {
        plan.obstacle.filter(|_| plan.is_empty())
    }
}

/// Whether this slot is left unrepaired until its absent owner returns, or `rebuild_after` has passed.
fn waits_for_absent_owner(map: &Map, health_view: &HealthView, supernode: &Supernode, index: usize) -> bool {
    let slot = &supernode.slots[index];
    // An owner that has just died becomes the absent owner as soon as it has a stand-in.
    let absent_owner = slot.home();
    let survey = health_view.survey(supernode);
    let is_unreached = survey.is_some_and(|survey| survey.unreached_absent_owners.contains(&(index as u8)));
    let cannot_return = health_view.disk(absent_owner).is_none() || health_view.lacks_only_room(slot);
    let is_away = (cannot_return || is_unreached) && !health_view.is_gone(map, absent_owner);
    // Containers that have no fragment to spare are repaired without waiting.
    let can_wait = survey.filter(|survey| !survey.spreads.is_empty()).is_none_or(|survey| {
        survey.spreads.iter().any(|spread| {
            let is_held = spread[index].is_some_and(|(holder, mount)| health_view.mount(holder) == Some(mount));
            !is_held && health_view.holding(spread).count() > QUORUM
        })
    });
    is_away && can_wait
}

/// Each owner that lacks fragments of this supernode, and about how many bytes of them.
fn shortfalls(health_view: &HealthView, supernode: &Supernode) -> Vec<(Holder, u64)> {
    let Some(survey) = health_view.survey(supernode).filter(|survey| survey.pending_bytes > 0) else {
        return Vec::new();
    };
    let behind = supernode.slots.iter().zip(survey.caught_up).filter(|(_, caught_up)| !caught_up);
    let owners: Vec<_> = behind.map(|(slot, _)| slot.owner).collect();
    owners.iter().map(|owner| (*owner, survey.pending_bytes / owners.len() as u64)).collect()
}

fn sum_by_key<K: Ord>(amounts: impl Iterator<Item = (K, u64)>) -> BTreeMap<K, u64> {
    let mut sums = BTreeMap::new();
    for (key, amount) in amounts {
        let sum: &mut u64 = sums.entry(key).or_default();
        *sum = sum.saturating_add(amount);
    }
    sums
}

/// Whether some owner cannot store the fragments that it lacks, and no other disk could take its slot.
fn lacks_space(map: &Map, health_view: &HealthView) -> bool {
    let incoming = sum_by_key(map.supernodes.values().flat_map(|supernode| shortfalls(health_view, supernode)));
    let used_after = |holder: Holder, used: u64| used.saturating_add(incoming.get(&holder).copied().unwrap_or(0));
    let overflows = |owner: Holder| {
        health_view
            .disk(owner)
            .is_some_and(|disk| disk.full || used_after(owner, disk.used_bytes) > disk.capacity_bytes)
    };
    let can_move = |supernode: &Supernode, from: Holder| {
        health_view.working_disks().any(|(to, disk)| {
            let used = used_after(to, disk.used_bytes).saturating_add(health_view.slot_footprint(supernode.prefix));
            let is_free = to.node == from.node || supernode.slots.iter().all(|slot| slot.owner.node != to.node);
            is_free && !disk.full && (used as f64) < NEARLY_FULL * disk.limit_bytes as f64
        })
    };
    map.supernodes.values().any(|supernode| {
        shortfalls(health_view, supernode).into_iter().any(|(owner, _)| overflows(owner) && !can_move(supernode, owner))
    })
}

/// Whether some repair, rewrite or conversion does not fit, and no compaction is under way that could change that.
fn waits_for_room(map: &Map, health_view: &HealthView) -> bool {
    let surveys = || map.supernodes.values().filter_map(|supernode| health_view.survey(supernode));
    surveys().any(|survey| survey.lacks_room || survey.conversion_lacks_room)
        && surveys().all(|survey| survey.lacks_room || !survey.rewriting)
}

/// A lower bound on the time that the outstanding copying takes. It counts only what each node has to write.
fn copying_seconds(map: &Map, health_view: &HealthView, plan: &Plan) -> u64 {
    let moves = plan.moves.iter().map(|step| (step.to, health_view.slot_bytes(step.prefix)));
    let repairs = map.supernodes.values().flat_map(|supernode| shortfalls(health_view, supernode));
    let rewrites = map.supernodes.values().flat_map(|supernode| {
        let unconverted_bytes = health_view.survey(supernode).map_or(0, |survey| survey.unconverted_bytes);
        let share = contents(supernode, health_view).inherited_bytes.saturating_add(unconverted_bytes) / QUORUM as u64;
        supernode.slots.iter().map(move |slot| (slot.owner, share))
    });
    let to_write = sum_by_key(moves.chain(repairs).chain(rewrites).map(|(holder, bytes)| (holder.node, bytes)));
    to_write.into_values().max().unwrap_or(0).div_ceil(map.settings.budget_bytes_per_second.max(1))
}
