//! Which of the planned splits the disks have room for (R13).
//!
//! A split takes room until it is over, and holds up the moves of its supernode, which would free some. One full disk stops
//! nearly all backups. So on a disk that is nearly full, its own moves and repairs go first.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    HealthView, Move, NEARLY_FULL,
    layout::{FULL_ENOUGH, is_rebalancing},
};
use crate::{
    SLOTS,
    maintenance::MAX_CONTAINERS_AHEAD,
    map::{Holder, Map, Supernode},
    prefix::Prefix,
};

/// Those of `due` that may begin now. If there is room for none, one does once the grid has nothing else to do.
pub(super) fn with_room<'a>(
    map: &Map,
    health_view: &HealthView,
    due: impl Iterator<Item = &'a Supernode>,
    planned_moves: &[Move],
) -> Vec<Prefix> {
    let mut due = due.peekable();
    let Some(first) = due.peek().map(|supernode| supernode.prefix) else { return Vec::new() };
    let in_a_move = disks_in_a_move(map, health_view, planned_moves);

    let mut taken = BTreeMap::<Holder, f64>::new();
    let take = |taken: &mut BTreeMap<Holder, f64>, supernode: &Supernode, bytes: f64| {
        supernode.slots.iter().for_each(|slot| *taken.entry(slot.owner).or_default() += bytes);
    };
    for child in map.supernodes.values().filter(|it| health_view.is_splitting(it)) {
        take(&mut taken, child, passing_bytes(map, health_view, child));
    }
    let mut begun = Vec::new();
    for supernode in due {
        let bytes = passing_bytes(map, health_view, supernode);
        let fits = |owner: Holder| {
            let needed = taken.get(&owner).unwrap_or(&0.0) + bytes;
            let share = if in_a_move.contains(&owner) { NEARLY_FULL } else { FULL_ENOUGH };
            health_view.disk(owner).is_some_and(|it| it.used_bytes as f64 + needed <= share * it.limit_bytes as f64)
        };
        if supernode.slots.iter().all(|slot| fits(slot.owner)) {
            take(&mut taken, supernode, bytes);
            begun.push(supernode.prefix);
        }
    }
    let is_last_resort = begun.is_empty() && planned_moves.is_empty() && !is_rebalancing(map, health_view);
    if is_last_resort { vec![first] } else { begun }
}

/// The disks that give or take a slot, now or by the plan.
pub(super) fn disks_in_a_move(map: &Map, health_view: &HealthView, planned_moves: &[Move]) -> BTreeSet<Holder> {
    let mut in_a_move = BTreeSet::from_iter(planned_moves.iter().flat_map(|step| [step.from, step.to]));
    for supernode in map.supernodes.values() {
        let is_moving =
            |at: &usize| supernode.slots[*at].absent_owner.is_none() && health_view.is_moving(supernode, *at);
        in_a_move.extend((0..SLOTS).filter(is_moving).flat_map(|at| supernode.slots[at].holders()));
    }
    in_a_move
}

/// What each owner has beyond its slot until the split is over: the metadata twice more, and the containers that one child
/// has rewritten and the other has not.
fn passing_bytes(map: &Map, health_view: &HealthView, supernode: &Supernode) -> f64 {
    let ahead = MAX_CONTAINERS_AHEAD as f64 * f64::from(map.settings.container_length());
    health_view.contents(supernode).map_or(0.0, |it| it.headroom() as f64 + ahead.min(it.slot_bytes() as f64) / 2.0)
}
