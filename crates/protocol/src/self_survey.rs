//! Self-surveys: evidence that a supernode can do without four of its disks, taken without a leader (R20).
//!
//! With four peers gone no term can end, so a supernode may have no leader until `node forget` has given one of them up.
//! Each remaining owner therefore compares its own files with its own log. If eight have a fragment of every block, every
//! block is coded 8+4, and their logs agree, nothing is lost.

use std::collections::{BTreeMap, BTreeSet};

use gridvault_api::Parity;

use crate::{
    manifest::{ContainerId, Location},
    map::{Position, Supernode},
    placement::closing_position,
    state::{Entry, State},
    survey::{Held, SAMPLE_BYTES, sample_cost},
};

/// The fragments that an owner must verify before its `files` count: those of damaged blocks, and the newest that its
/// mount has not seen yet (R8). `None` if the files lack some block's.
pub fn fragments_to_verify(state: &State, files: &BTreeMap<ContainerId, Held>) -> Option<Vec<Location>> {
    let mut newer_bytes = 0;
    let beyond_sample = state.index.containers().iter().rev().find_map(|(id, container)| {
        let is_beyond = newer_bytes >= SAMPLE_BYTES;
        newer_bytes += sample_cost(container);
        is_beyond.then_some(*id)
    });
    let mut unproven = Vec::new();
    for (address, Entry { location, .. }) in state.index.range(..) {
        if location.payload.fragments_needed() > 0 {
            let held = files.get(&location.container).filter(|held| held.length >= location.end())?;
            let is_unproven = held.is_unproven(Some(location.container) > beyond_sample);
            unproven.extend((is_unproven || state.index.damage(&address).is_some()).then_some(location));
        }
    }
    unproven.sort_unstable_by_key(|location| (location.container, location.offset));
    Some(unproven)
}

/// Whether enough disks have passed, given their slots and where their logs end. A log that lacks an acknowledged batch
/// does not count.
pub fn are_enough(supernode: &Supernode, acknowledged: Position, ends: &[(u8, Position)]) -> bool {
    // A closing batch is empty, and may never reach a peer.
    let needed = |it: Position| if it == closing_position(it.term) { Position { number: 0, ..it } } else { it };
    // Each batch shows that the one before it was acknowledged.
    let before =
        ends.iter().map(|(_, end)| needed(*end)).map(|it| Position { number: it.number.saturating_sub(1), ..it });
    let least = before.filter(|it| it.number > 0).fold(needed(supernode.start).max(acknowledged), Position::max);
    let slots = BTreeSet::from_iter(ends.iter().filter(|(_, end)| *end >= least).map(|(slot, _)| slot));
    slots.len() >= Parity::Four.data_fragments()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        map::{DiskId, Holder, NodeId, Slot, Term},
        prefix::Prefix,
        state::tests::{Chain, FRAGMENT, at, container, leaf},
    };

    #[test]
    fn r20_a_log_that_lacks_an_acknowledged_batch_does_not_count() {
        let at = |term, number| Position { term: Term(term), number };
        let slots = std::array::from_fn(|_| Slot::new(Holder { node: NodeId(0), disk: DiskId(0) }, None));
        let supernode =
            Supernode { predecessor: None, prefix: Prefix::ALL, term: Term(2), start: at(1, 9), leader: 0, slots };
        let passes = |acknowledged, seven, eighth| {
            are_enough(&supernode, acknowledged, &Vec::from_iter((0..7).zip([seven; 7]).chain([(7, eighth)])))
        };
        assert!(passes(at(2, 3), at(2, 5), at(2, 4)) && passes(at(1, 3), at(2, 1), at(1, 9)));
        assert!(!passes(at(2, 3), at(2, 5), at(2, 3)) && !passes(at(2, 5), at(2, 5), at(2, 4)));
        assert!(
            !passes(at(1, 3), at(1, 8), at(1, 8))
                && !are_enough(&supernode, at(2, 5), &[0, 1, 2, 3, 4, 5, 6, 6].map(|slot| (slot, at(2, 5))))
        );
    }

    #[test]
    fn r8_files_count_only_if_they_are_long_enough_and_the_newest_have_been_verified() {
        let (old, new) = (at(container(1, 0), 0), at(container(1, 1), SAMPLE_BYTES as u32 / FRAGMENT));
        let mut chain = Chain::new();
        chain.append([leaf(0, old)]);
        chain.append([leaf(1, new)]);
        let judge = |checked, short_by| {
            let file = |at: Location| (at.container, Held { length: at.end() - short_by, checked, ..Held::default() });
            fragments_to_verify(&chain.state, &[old, new].map(file).into())
        };
        assert_eq!([judge(Some(0), 0), judge(None, 0), judge(Some(0), 1)], [Some(vec![]), Some(vec![new]), None]);
    }
}
