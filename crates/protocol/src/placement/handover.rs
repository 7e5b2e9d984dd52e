//! Planned handover: replacing a working term without fencing it, so that a registry failure cannot block writes.
//!
//! A failover (R5) fences first and records the next term afterwards, so a registry that fails in between leaves the
//! supernode fenced. That risk is not acceptable for an optional change such as a split or a move, so a handover
//! records the next term first. That term starts at a closing batch, whose number no other batch can have. The old
//! leader keeps serving until it sees the new map, and then writes the closing batch. The new term opens with no
//! further help from the coordinator.
//!
//! The closing batch is empty, and follows an acknowledged batch. If it never arrives, the handover is *rescued*: the
//! old term is fenced and ended by R5 after all, and that end becomes the new term's start.
//!
//! Several rescues can be under way at once, such as one for each child of a split, and they may choose different ends.
//! So until the map has one of them, a peer of the old term joins the new one only if it took the closing batch from
//! the old leader, before it was fenced. A rescue leaves that batch out only if 9 fenced peers lack it, and the new
//! term needs some of those to open. So it never opens on a start that the map may yet take back.

use super::{Cause, HealthView, Layout, end_term};
use crate::{
    map::{Map, Position, Predecessor, Supernode, Term},
    prefix::Prefix,
};

/// The position that a term's closing batch has, if it gets one. It is the last position of the term, so a log that is
/// cut there loses no batch of the term.
pub fn closing_position(term: Term) -> Position {
    Position { term, number: u64::MAX }
}

/// Whether the term is healthy enough that its leader can be expected to write a closing batch.
pub fn may_hand_over(health_view: &HealthView, supernode: &Supernode) -> bool {
    let works = health_view.is_open(supernode)
        && !health_view.stuck.contains(&supernode.prefix)
        && may_close(health_view, supernode);
    works && supernode.predecessor.is_none()
}

/// Whether all the term's peers would take a batch from its leader without delay.
pub fn may_close(health_view: &HealthView, supernode: &Supernode) -> bool {
    supernode.slots.iter().all(|slot| health_view.serves(slot) && !health_view.holds_up_writes(slot.owner))
        && health_view.unreachable_from(supernode.leading_slot().owner.node, &supernode.slots) == 0
}

/// Records the successor of a term that is still running, and keeps that term as the successor's predecessor.
pub fn hand_over(map: &mut Map, health_view: &HealthView, layout: &mut Layout, ending: &Supernode, cause: &Cause) {
    let Supernode { prefix, term, start, leader, slots, .. } = ending.clone();
    end_term(map, health_view, layout, (prefix, term), closing_position(term), cause);
    let predecessor = Predecessor { prefix, term, start, leader, slots };
    let descendants = map.descendants(prefix).map(|descendant| descendant.prefix).collect();
    change(map, descendants, |descendant| descendant.predecessor = Some(Box::new(predecessor.clone())));
}

/// Drops the predecessors of terms that have opened. All 12 disks of an open term have the log up to its start.
pub fn finish_handovers(map: &mut Map, health_view: &HealthView) {
    let finished = map.supernodes.values().filter(|it| it.predecessor.is_some() && health_view.is_open(it));
    change(map, finished.map(|it| it.prefix).collect(), |supernode| supernode.predecessor = None);
}

/// Completes a failed handover: the `end` that fencing found (R5) becomes the start of the next term, or of both
/// children of a split.
///
/// If some disk has the closing batch after all, `end` is the batch before it. The closing batch is empty, so the state
/// is the same.
pub fn rescue_handover(map: &mut Map, (prefix, term): (Prefix, Term), end: Position) {
    let follows = |it: &&Supernode| it.predecessor.as_ref().is_some_and(|it| (it.prefix, it.term) == (prefix, term));
    change(map, map.descendants(prefix).filter(follows).map(|descendant| descendant.prefix).collect(), |descendant| {
        crate::mark("a rescued handover");
        (descendant.predecessor, descendant.start) = (None, end);
    });
}

fn change(map: &mut Map, prefixes: Vec<Prefix>, change: impl Fn(&mut Supernode)) {
    for prefix in prefixes {
        map.supernodes.get_mut(&prefix).into_iter().for_each(&change);
    }
}
