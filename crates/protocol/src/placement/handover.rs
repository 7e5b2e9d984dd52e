//! Changing a term that works, without ever depending on the registry to resume writes.
//!
//! R5 fences first and records afterwards, so a registry that fails in between leaves the supernode fenced. That is
//! the price of a failover, but too much for a split or a move that nothing forced. So these are recorded first: the
//! next term starts at a closing batch, at a number far beyond any real one, which the old leader writes once it sees
//! the map. Until then it carries on, and afterwards the new term opens with no further word from the coordinator.
//!
//! The closing batch is empty, and follows an acknowledged one. If it does not come, the old term is ended by R5 after
//! all, and that end becomes the start.

use super::{Cause, HealthView, Layout, end_term};
use crate::{
    map::{Map, Position, Predecessor, Supernode, Term},
    prefix::Prefix,
};

/// More batches than a term writes in thirty years.
const CLOSING_AFTER: u64 = 1 << 40;

/// The position that a term's closing batch has, if it gets one.
pub fn closing_position(term: Term, start: Position) -> Position {
    Position { term, number: start.number.saturating_add(CLOSING_AFTER) }
}

/// Whether the term can be expected to close by itself.
pub fn may_hand_over(health_view: &HealthView, supernode: &Supernode) -> bool {
    let is_untroubled = health_view.chain(supernode).is_some_and(|chain| chain.laggards.is_empty() && !chain.isolated);
    let works = health_view.is_open(supernode) && is_untroubled;
    let room = closing_position(supernode.term, supernode.start).number < u64::MAX / 2;
    works && room && supernode.predecessor.is_none() && health_view.all_serve(&supernode.slots)
}

/// Replaces a term that has not ended by its successor.
pub fn hand_over(map: &mut Map, health_view: &HealthView, layout: &mut Layout, ending: &Supernode, cause: &Cause) {
    let Supernode { prefix, term, start, leader, slots, .. } = ending.clone();
    end_term(map, health_view, layout, (prefix, term), closing_position(term, start), cause);
    let predecessor = Predecessor { prefix, term, start, leader, slots };
    let heirs = map.heirs(prefix).map(|heir| heir.prefix).collect();
    change(map, heirs, |heir| heir.predecessor = Some(Box::new(predecessor.clone())));
}

/// A term that is open has its start on all 12 disks, and no more need of its predecessor.
pub fn finish_handovers(map: &mut Map, health_view: &HealthView) {
    let finished = map.supernodes.values().filter(|it| it.predecessor.is_some() && health_view.is_open(it));
    change(map, finished.map(|it| it.prefix).collect(), |supernode| supernode.predecessor = None);
}

/// Records the `end` that R5 has found for a term that was being handed over, for both children of a split at once.
///
/// If some disk has the closing batch all the same, `end` is the batch before it, and the state is no different.
pub fn rescue_handover(map: &mut Map, (prefix, term): (Prefix, Term), end: Position) {
    let follows = |it: &&Supernode| it.predecessor.as_ref().is_some_and(|it| (it.prefix, it.term) == (prefix, term));
    change(map, map.heirs(prefix).filter(follows).map(|heir| heir.prefix).collect(), |heir| {
        crate::mark("a rescued handover");
        (heir.predecessor, heir.start) = (None, end);
    });
}

fn change(map: &mut Map, prefixes: Vec<Prefix>, change: impl Fn(&mut Supernode)) {
    for prefix in prefixes {
        map.supernodes.get_mut(&prefix).into_iter().for_each(&change);
    }
}
