//! Merging the maps of two registries that have diverged (R8).

use std::sync::Arc;

use super::*;

/// A grid under a coordinator of its own, which adds a node, loses a peer of one supernode, and splits another.
fn branch(author: u64, [failing, splitting]: [usize; 2]) -> Map {
    let mut grid = Grid::new(alike(0..12));
    let prefixes: Vec<_> = grid.map.supernodes.keys().copied().collect();
    (0..author).for_each(|restart| grid.map.advance(1000 * author + restart));
    grid.end_terms([(prefixes[splitting], Cause { planned_change: Some(PlannedChange::Split), ..Cause::default() })]);
    grid.add(alike(100 * author..100 * author + 1));
    grid.kill(NodeId(3));
    grid.end_terms([(prefixes[failing], Cause::default())]);
    Arc::make_mut(&mut grid.map.access).revoked.insert(gridvault_api::Serial(author as u32));
    grid.map
}

#[test]
fn r8_a_merge_has_the_terms_splits_nodes_and_revocations_of_both_branches() {
    let tips = [branch(2, [0, 1]), branch(3, [2, 3])].map(Arc::new);
    let merged = merge(&tips, &[]).unwrap();
    assert!(crate::map::covers_once(&merged.supernodes));
    assert_eq!(merged.supernodes.len(), tips[0].supernodes.len() + 1);
    assert_eq!((merged.nodes.len(), merged.access.revoked.len() - 1), (14, 2));
    let peers = |map: &Map, it: &Supernode| it.slots.clone().map(|slot| map.nodes[&slot.owner.node].info.clone());
    for (tip, changed) in tips.iter().flat_map(|tip| tip.supernodes.values().map(move |it| (tip, it))) {
        if changed.term.0 > 1 {
            let kept = &merged.supernodes[&changed.prefix];
            assert_eq!((kept.term, peers(&merged, kept)), (changed.term, peers(tip, changed)));
        }
    }
}

#[test]
fn r8_a_branch_that_left_before_a_confirmed_generation_gives_no_term_to_a_merge() {
    let (mut confirmed, dead) = (branch(2, [0, 1]), branch(9, [2, 3]));
    confirmed.confirm();
    assert!(!confirmed.covers(dead.id()) && !dead.covers(confirmed.id()));
    let merged = merge(&[confirmed.clone(), dead.clone()].map(Arc::new), &[dead.id()]).unwrap();
    assert_eq!(merged, confirmed);
}

#[test]
fn r8_a_merge_takes_the_highest_scrub_pass_of_any_branch_even_a_dead_one() {
    let (mut confirmed, mut dead) = (branch(2, [0, 1]), branch(9, [2, 3]));
    confirmed.confirm();
    (confirmed.scrub.pass, dead.scrub.pass) = (3, 7);
    assert_eq!(merge(&[confirmed, dead].map(Arc::new), &[]).unwrap().scrub.pass, 7);
}

#[test]
fn r8_a_lineage_is_bounded_and_keeps_the_generation_in_which_the_trouble_began() {
    let first = Grid::new(alike(0..12)).map;
    let mut map = first.clone();
    map.advance(2);
    let held = map.id();
    for author in 3..1000 {
        map.advance(author);
        map.lineage.trim(&[held]);
    }
    assert!(map.lineage.ancestors.len() < 300 && map.covers(first.id()) && map.covers(held));
}
