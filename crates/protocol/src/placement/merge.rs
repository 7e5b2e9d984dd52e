//! Merges the maps that the nodes hold into one, to rebuild the registry (R8).
//!
//! Usually one map descends from all the others. But after a split brain, two coordinators on two registries can each
//! have ended the terms of different supernodes. No term can have continued in both branches, because a coordinator
//! names a successor only once 9 of the term's peers are bound to its generation. So for each supernode the highest
//! term wins. The exception is a branch in which an operator has given disks up: see [`crate::map::Cut`].

use std::{cmp::Reverse, sync::Arc};

use crate::{
    lineage::MapId,
    map::{Holder, Map, Member, Membership, NodeId, Slot, Supernode},
};

/// Merges `tips`, the maps of one grid that no other map covers. `held` has the map of each node that answered.
///
/// The result keeps the version and lineage of one tip. The caller must give it a generation of its own.
pub fn merge(tips: &[Arc<Map>], held: &[MapId]) -> Option<Map> {
    let confirmed = tips.iter().map(|tip| tip.lineage.confirmed).max()?;
    let mut live: Vec<&Map> = tips.iter().map(Arc::as_ref).filter(|tip| !tip.is_dead_branch(confirmed)).collect();
    // Members, settings and admin commands come from the branch that most nodes have followed.
    live.sort_by_key(|tip| Reverse((held.iter().filter(|id| tip.covers(**id)).count(), tip.version)));

    let mut map = Map::clone(live.first()?);
    map.lineage.confirmed = confirmed;
    // Disks remember the pass in which they have checked a file, in whichever branch, and would skip another of that number.
    map.scrub.pass = tips.iter().map(|tip| tip.scrub.pass).max()?;
    map.supernodes.clear();
    let mut candidates: Vec<_> =
        live.iter().flat_map(|tip| tip.supernodes.values().map(move |it| (*tip, it))).collect();
    // The sort is stable. Of two records of one term, that without a predecessor is newer, and has the final start.
    candidates.sort_by_key(|(_, supernode)| (Reverse(supernode.term), supernode.predecessor.is_some()));
    for (source, supernode) in candidates {
        if map.overlapping(supernode.prefix).next().is_none() {
            let supernode = import(&mut map, source, supernode.clone());
            map.supernodes.insert(supernode.prefix, supernode);
        }
    }

    for other in &live[1..] {
        map.collection.epoch = map.collection.epoch.max(other.collection.epoch);
        map.level = map.level.max(other.level);
        map.time = map.time.max(other.time);
        map.collection.audit_failed |= other.collection.audit_failed;
        Arc::make_mut(&mut map.access).merge(&other.access);
        map.failed_reads.merge(&other.failed_reads);
        other.cuts.iter().for_each(|cut| map.add_cut(*cut));
    }
    for other in &live[1..] {
        Arc::make_mut(&mut map.abandonments).merge(&other.abandonments, map.collection.epoch);
    }
    Some(map)
}

/// Adds a supernode's holders to the members of `map`, and renumbers them to match. Two branches may have given the
/// same number to different new nodes.
fn import(map: &mut Map, source: &Map, mut supernode: Supernode) -> Supernode {
    let before = supernode.predecessor.iter_mut().flat_map(|before| &mut before.slots);
    for Slot { owner, previous_owners, absent_owner, .. } in supernode.slots.iter_mut().chain(before) {
        for holder in previous_owners.iter_mut().chain(absent_owner).chain([owner]) {
            holder.node = import_holder(map, source, *holder).unwrap_or(holder.node);
        }
    }
    supernode
}

fn import_holder(map: &mut Map, source: &Map, holder: Holder) -> Option<NodeId> {
    let theirs = source.nodes.get(&holder.node)?;
    if map.nodes.get(&holder.node) == Some(theirs) {
        return Some(holder.node);
    }
    if let Some(listed) = map.holder_of(holder.disk) {
        return Some(listed.node);
    }
    let known = map.nodes.iter().find(|(_, member)| member.info.name == theirs.info.name).map(|(node, _)| *node);
    let node = known.unwrap_or(NodeId(map.nodes.get_max().map_or(0, |(last, _)| last.0.saturating_add(1))));
    let ours = map.nodes.entry(node).or_insert_with(|| Member { disks: Default::default(), ..theirs.clone() });
    if let Some(capacity) = theirs.disks.get(&holder.disk) {
        ours.disks.insert(holder.disk, *capacity);
        if ours.membership == Membership::Forgotten {
            (ours.membership, ours.retired) = (theirs.membership, theirs.retired);
        }
    }
    Some(node)
}
