//! R11: scenarios in which one message is kept back, and a file could be deleted or counted on too early.

use std::time::Duration;

use gridvault_api::{AdminCommand, Pace, Root};
use gridvault_protocol::{
    frame,
    manifest::{ContainerId, Link, Manifest},
    map::Position,
    prefix::Prefix,
};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    Fault,
    control::Fence,
    leader::AskRelease,
    peer::{Append, Fill, Shard, Sweep, TakeInventory},
};

const A_WHILE: Duration = Duration::from_secs(2);

/// With one spare node, and one backup of one block.
fn thirteen() -> (SimGrid, Root) {
    thirteen_from(7)
}

fn thirteen_from(seed: u64) -> (SimGrid, Root) {
    let mut shape = Shape { nodes: 13, ..Shape::default() };
    (shape.settings.rebuild_after, shape.settings.split_at_bytes) = (Duration::from_secs(1), 16 << 10);
    let grid = SimGrid::new(seed, shape);
    let root = grid.back_up("monday", &grid.data(100));
    (grid, root)
}

/// A peer of the first supernode that is not its leader.
fn follower(grid: &SimGrid, number: u8) -> (String, Shard) {
    let supernode = grid.supernode();
    let slot = (supernode.leader + number) % 12;
    let holder = supernode.slots[usize::from(slot)].owner;
    (grid.peers().remove(number.into()), Shard { holder, prefix: supernode.prefix, term: supernode.term, slot })
}

/// Kills a peer, and waits until the map has no more use for its disk. Returns it and its successor.
fn replace_a_peer(grid: &SimGrid) -> [[String; 1]; 2] {
    let (old, term) = ([grid.peers().remove(5)], grid.supernode().term);
    grid.strike(&old, ProcessFault::Kill);
    grid.wait_for_map(|_| grid.supernode().term > term);
    grid.wait_for_map(|_| grid.supernode().slots.iter().all(|slot| slot.previous_owners.is_empty()));
    [old, [grid.peers().remove(5)]]
}

fn split(grid: &SimGrid) {
    grid.back_up("tuesday", &grid.data(21_000));
    grid.wait_for_map(|map| map.supernodes.len() > 1);
}

#[test]
fn an_inherited_container_stays_until_both_children_have_rewritten_it() {
    for slow_child in Prefix::ALL.children().unwrap() {
        let (grid, _) = thirteen();
        grid.hold(Leg::Request, move |_, fill: Fill| fill.shard.prefix == slow_child);
        split(&grid);
        grid.watch_fragments(A_WHILE);
        grid.assert_reached("a held request");
        grid.assert_reached("a rewritten container");
        grid.let_go();
        grid.watch_fragments(A_WHILE);
        grid.assert_reached("a released container");
    }
}

#[test]
fn a_rewrite_copies_no_rotten_fragment() {
    let (grid, root) = thirteen();
    grid.rot_containers(&grid.peers()[..3]);
    assert_eq!(grid.holders_of(root.address).len(), 9);
    split(&grid);
    grid.settle();
    grid.assert_reached("a rewritten container");
    assert_eq!(grid.holders_of(root.address).len(), 12);
}

#[test]
fn a_container_is_not_released_while_its_first_batch_is_pending() {
    let grid = SimGrid::new(7, Shape::default());
    let ((slow, _), (sweeping, shard)) = (follower(&grid, 1), follower(&grid, 2));
    grid.hold(Leg::Request, move |to, append: Append| to == slow && append.fragments.is_some());
    let backup = grid.begin_back_up("monday", &grid.data(100), Duration::ZERO);
    grid.wait(Duration::from_millis(300));
    grid.assert_reached("a held request");
    grid.ask(&sweeping, &Sweep(shard)).unwrap();
    grid.wait(Duration::from_millis(300));
    grid.let_go();
    let root = grid.finish(backup).unwrap();
    assert_eq!(grid.holders_of(root.address).len(), 12);
}

#[test]
fn a_container_is_not_released_while_it_is_being_rewritten_into() {
    let (grid, _) = thirteen();
    let (slow, _) = follower(&grid, 1);
    grid.hold(Leg::Request, move |to, _: Fill| to == slow);
    split(&grid);
    grid.wait(A_WHILE);
    grid.assert_reached("a held request");
    let (sweeping, shard) = follower(&grid, 2);
    grid.ask(&sweeping, &Sweep(shard)).unwrap();
    grid.wait(Duration::from_millis(300));
    grid.let_go();
    // No repair may hide a file that is gone.
    grid.hold(Leg::Request, |_, fill: Fill| fill.wanted.iter().all(|wanted| wanted.from.container == fill.container));
    grid.watch_fragments(A_WHILE);
    grid.assert_reached("a rewritten container");
}

#[test]
fn a_disk_that_the_map_has_dropped_keeps_its_files_while_the_owner_lacks_them() {
    let (grid, root) = thirteen();
    let before = grid.snapshot(&grid.nodes().into_iter().filter(|it| !grid.peers().contains(it)).collect::<Vec<_>>());
    let [old, new] = replace_a_peer(&grid);
    grid.hold(Leg::Request, |_, _: Fill| true);
    // With no spare node up, the new owner keeps the slot though it has lost all of it.
    grid.roll_back(before);
    grid.revive(&new);
    grid.wait(5 * A_WHILE);
    grid.assert_reached("a held request");
    grid.revive(&old);
    grid.wait(A_WHILE);
    let holders = grid.holders_of(root.address);
    assert!(holders.contains(&old[0]) && !holders.contains(&new[0]), "{holders:?}");

    grid.let_go();
    grid.settle();
    let holders = grid.holders_of(root.address);
    assert!(!holders.contains(&old[0]) && holders.contains(&new[0]), "{holders:?}");
}

#[test]
fn a_release_that_is_overtaken_by_a_new_term_deletes_nothing() {
    let (grid, _) = thirteen();
    let [old, new] = replace_a_peer(&grid);
    let term = grid.supernode().term;
    grid.hold(Leg::Reply, move |_, asked: AskRelease| asked.term == term);
    grid.revive(&old);
    grid.wait(A_WHILE);
    grid.assert_reached("a held reply");

    // The old owner is the only spare, and the leader comes to count on the very files that it has released.
    grid.strike(&new, ProcessFault::Kill);
    grid.wait(Duration::from_millis(1500));
    assert!(grid.peers().contains(&old[0]));
    grid.destroy(&new);
    grid.let_go();
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.watch_fragments(A_WHILE);
    grid.assert_reached("a void release");
}

#[test]
fn a_holder_shows_nothing_to_a_term_that_it_has_not_seen() {
    let (grid, _) = thirteen();
    let (node, shard) = follower(&grid, 1);
    assert_eq!(grid.ask(&node, &TakeInventory(shard)).unwrap().containers.len(), 1);
    assert!(grid.ask(&node, &TakeInventory(Shard { term: shard.term.next(), ..shard })).is_err());
}

#[test]
fn a_disk_that_was_never_fenced_takes_no_batch_of_a_term_that_its_map_has_ended() {
    let (grid, _) = thirteen();
    let (late, shard) = follower(&grid, 1);
    let (no_fence, no_append) = (late.clone(), late.clone());
    grid.hold(Leg::Request, move |to, _: Fence| to == no_fence);
    grid.hold(Leg::Request, move |to, append: Append| to == no_append && append.fragments.is_some());
    grid.back_up("tuesday", &grid.data(100));
    grid.offer_map(&late, grid.map());

    // A batch that it already has would otherwise be acknowledged again.
    let link = Link { position: Position { term: shard.term, number: 1 }, previous: Position::default() };
    let manifest = frame::encode(&Manifest { link, records: Vec::new() }).into();
    assert!(grid.supernode().term > shard.term);
    assert_eq!(grid.ask(&late, &Append { shard, manifest, fragments: None, pace: Pace::Prompt }), Err(Fault::Fenced));
}

#[test]
fn a_block_that_is_killed_while_it_is_being_rewritten_stays_dead() {
    let races = (7..19).filter(|seed| kill_during_rewrites(*seed)).count();
    assert!(races >= 2, "only {races} of the kills have met a rewrite");
}

/// Returns whether the kill has met a rewrite. A move may end a child's term, and so its rewrite, just before.
fn kill_during_rewrites(seed: u64) -> bool {
    let (grid, root) = thirteen_from(seed);
    grid.hold(Leg::Reply, |_, _: Fill| true);
    split(&grid);
    // The children's first moves end their terms, and with those the rewrites that are being held.
    let terms = || Vec::from_iter(grid.map().supernodes.values().map(|supernode| supernode.term));
    let mut before = Vec::new();
    while std::mem::replace(&mut before, terms()) != before {
        grid.wait(4 * A_WHILE);
    }
    grid.delete("tuesday");
    let killing = grid.epoch().0 + 5;
    grid.execute(AdminCommand::Collect { audit: true });
    grid.wait_for_map(|map| map.collection.epoch.0 >= killing);
    grid.wait(A_WHILE);
    grid.let_go();
    grid.wait(A_WHILE);
    let has_raced = grid.has_reached("a kill during a rewrite");
    assert_eq!(grid.settle().blocks, 1);
    assert_eq!(grid.read(&root), Ok(()));
    has_raced
}

#[test]
fn a_previous_owner_that_is_told_to_keep_its_files_by_a_later_map_than_its_own_asks_again() {
    let grid = SimGrid::new(7, Shape::default());
    grid.back_up("monday", &grid.data(2_000));
    let (peers, before) = (grid.peers(), grid.supernode());
    let slot = (before.leader + 1) % 12;
    grid.strike(&peers[1..2], ProcessFault::Kill);
    grid.wait(Duration::from_secs(10));

    let (now, version, left) = (grid.supernode(), grid.map().version, &before.slots[usize::from(slot)]);
    let asks_again = |map_version| {
        let (leader, holder, mount) = (now.leader().unwrap().1, left.owner, left.mount.unwrap());
        let files = vec![(ContainerId { term: before.term, number: 0 }, slot)];
        let request = AskRelease { leader, term: now.term, map_version, holder, mount, chain: now.prefix, files };
        let release = grid.ask(&grid.peers()[0], &request).unwrap();
        assert_eq!(release.files, [false]);
        release.ask_again
    };
    assert_eq!([version, version - 1].map(asks_again), [false, true]);
}
