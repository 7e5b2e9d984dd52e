//! R5: a supernode goes on only with 7 of its own 12 disks, whatever an operator gives up. So a few disks that have
//! fallen behind cannot take the grid back in time, and all is well again when the others return.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::AdminCommand;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{Append, Join};

pub const A_WHILE: Duration = Duration::from_secs(20);

pub fn grid_of(nodes: usize, slots_per_node: u32) -> SimGrid {
    let mut shape = Shape { nodes, ..Shape::default() };
    (shape.settings.rebuild_after, shape.settings.slots_per_node) = (Duration::from_secs(2), slots_per_node);
    shape.settings.split_at_bytes = 400_000;
    let grid = SimGrid::new(7, shape);
    grid.back_up("early", &grid.data(20_000));
    grid.settle();
    grid
}

pub fn back_up_more(grid: &SimGrid, count: usize) -> Vec<(String, Bytes)> {
    let backups = Vec::from_iter((0..count).map(|day| (format!("day{day}"), grid.data(20_000))));
    backups.iter().for_each(|(name, content)| drop(grid.back_up(name, content)));
    grid.settle();
    backups
}

/// No backup is missing, no disk had anything that the grid does not know of, and backups and collection go on.
#[track_caller]
pub fn assert_nothing_is_lost(grid: &SimGrid, backups: &[(String, Bytes)]) {
    grid.wait(A_WHILE);
    grid.settle();
    grid.expect_losses(false);
    grid.back_up("afterwards", &grid.data(20_000));
    grid.collect();
    assert!(!grid.map().collection.audit_failed);
    assert!(grid.restore("early").is_ok());
    backups.iter().for_each(|(name, content)| assert_eq!(grid.restore(name).as_ref(), Ok(content), "{name}"));
    assert!(grid.inspect_set_aside().is_none());
}

/// The operator does all that can be done to go on without `nodes`, of which six or more are peers of the first
/// supernode. The grid must refuse.
#[track_caller]
fn try_to_go_on_without(grid: &SimGrid, nodes: &[String]) {
    grid.expect_losses(true);
    grid.wait(A_WHILE);
    let (before, peers) = (grid.supernode(), grid.peers());
    let forget = |node: &String| grid.try_execute(AdminCommand::Forget { node: node.clone(), accept_data_loss: true });
    let outcomes = Vec::from_iter(nodes.iter().map(|node| (peers.contains(node), forget(node))));
    assert_eq!(outcomes.iter().filter(|(is_peer, outcome)| *is_peer && outcome.is_ok()).count(), 5, "{outcomes:?}");
    let mut refusals = outcomes.iter().filter_map(|(_, outcome)| outcome.as_ref().err());
    assert!(refusals.all(|why| why.contains("under 7 of its 12 disks")), "{outcomes:?}");

    nodes.iter().for_each(|_| grid.add_node());
    grid.wait(A_WHILE);
    assert_eq!((grid.supernode().prefix, grid.supernode().term), (before.prefix, before.term));
    let name = (0..).map(|n| format!("stale{n}")).find(|it| before.prefix.contains(&crate::key(it).address())).unwrap();
    let refused = grid.try_back_up(&name, &grid.data(100)).unwrap_err().to_string();
    assert!(refused.contains("it needs 7"), "{refused}");
    assert!(grid.restore(&name).is_err_and(|why| why.contains("it needs 7")));
}

/// The registry goes too, so that only the lack of a majority stands in the way.
pub fn rebuild_with(grid: &SimGrid, nodes: &[String]) {
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.lose_registry();
    grid.revive(nodes);
    grid.wait(Duration::from_secs(1));
    grid.finish(grid.begin_forced_rebuild()).unwrap();
    grid.revive(&grid.coordinators());
}

#[test]
fn r5_up_to_six_old_copies_end_no_term_though_the_other_disks_are_given_up() {
    for copies in [1, 6] {
        let grid = grid_of(12, 0);
        let peers = grid.peers();
        let (old, others) = peers.split_at(copies);
        let past = grid.snapshot(old);
        let backups = back_up_more(&grid, 2);
        grid.strike(&peers, ProcessFault::PowerOff);
        let originals = grid.snapshot(&old[1..]);
        grid.roll_back(past);
        rebuild_with(&grid, old);
        try_to_go_on_without(&grid, others);
        grid.roll_back(originals);
        grid.revive(&peers);
        assert_nothing_is_lost(&grid, &backups);
    }
}

#[test]
fn r5_nodes_that_a_forced_rebuild_passed_over_bring_their_later_terms_and_splits_back() {
    let grid = grid_of(15, 0);
    let stale = &grid.peers()[9..];
    grid.strike(stale, ProcessFault::PowerOff);
    let backups = back_up_more(&grid, 30);
    assert!(grid.map().supernodes.len() > 1);
    let others = grid.peers();
    grid.strike(&others, ProcessFault::PowerOff);
    rebuild_with(&grid, stale);
    try_to_go_on_without(&grid, &others);
    grid.revive(&others);
    grid.wait(A_WHILE);
    grid.lose_and_rebuild_registry();
    assert_nothing_is_lost(&grid, &backups);
}

#[test]
fn r5_an_old_registry_and_a_few_stale_nodes_make_no_second_grid() {
    let grid = grid_of(15, 0);
    let (old_map, stale) = (grid.map(), &grid.peers()[9..]);
    let others = Vec::from_iter(grid.nodes().into_iter().filter(|node| !stale.contains(node)));
    grid.strike(&grid.nodes(), ProcessFault::PowerOff);
    rebuild_with(&grid, &others);
    let backups = back_up_more(&grid, 2);
    grid.strike(&[others.clone(), grid.coordinators()].concat(), ProcessFault::PowerOff);

    grid.restore_registry(&old_map);
    grid.revive(&[stale, &grid.coordinators()].concat());
    try_to_go_on_without(&grid, &others);
    grid.revive(&others);
    grid.wait(A_WHILE);
    grid.lose_and_rebuild_registry();
    assert_nothing_is_lost(&grid, &backups);
}

#[test]
fn r5_one_supernode_of_several_does_not_go_back_and_collection_spares_its_backups_meanwhile() {
    let grid = grid_of(24, 1);
    let peers = grid.peers();
    let (old, others) = peers.split_at(1);
    let past = grid.snapshot(old);
    let backups = back_up_more(&grid, 10);
    assert!(grid.map().supernodes.len() > 1);
    grid.strike(&peers, ProcessFault::PowerOff);
    grid.roll_back(past);
    grid.revive(old);
    try_to_go_on_without(&grid, others);
    grid.execute(AdminCommand::Collect { audit: true });
    grid.wait(10 * A_WHILE);
    grid.revive(others);
    assert_nothing_is_lost(&grid, &backups);
}

#[test]
fn r5_a_grid_whose_drives_are_all_wiped_waits_for_them() {
    let grid = grid_of(12, 0);
    let (backups, nodes) = (back_up_more(&grid, 1), grid.nodes());
    grid.strike(&nodes, ProcessFault::PowerOff);
    let drives = grid.snapshot(&nodes);
    grid.wipe(&nodes);
    grid.revive(&nodes);
    try_to_go_on_without(&grid, &nodes);
    grid.roll_back(drives);
    grid.revive(&nodes);
    assert_nothing_is_lost(&grid, &backups);
    assert_eq!(grid.back_up("early", &grid.data(100)).version.0, 2);
}

#[test]
fn r5_a_sixth_node_is_given_up_once_its_drive_has_turned_up_in_another() {
    let grid = grid_of(12, 0);
    let (backups, peers) = (back_up_more(&grid, 1), grid.peers());
    grid.strike(&peers[..6], ProcessFault::PowerOff);
    try_to_go_on_without(&grid, &peers[..6]);
    grid.copy_into_new_node(&peers[5]);
    grid.destroy(&peers[5..6]);
    grid.wait(A_WHILE);
    grid.forget_accepting_loss(&peers[5..6]);
    grid.wait(A_WHILE);
    grid.back_up("with seven", &grid.data(20_000));
    grid.revive(&peers[..5]);
    assert_nothing_is_lost(&grid, &backups);
}

/// The two terms share 11 disks. Five of those go, and the twelfth of one term, so that only the other has a majority.
#[test]
fn r5_a_handover_whose_new_term_has_not_opened_needs_a_majority_of_both_terms() {
    for (is_closed, loses_the_old) in [(false, false), (false, true), (true, false), (true, true)] {
        let grid = grid_of(20, 0);
        let (backups, old) = (back_up_more(&grid, 1), grid.peers());
        match is_closed {
            true => grid.hold(Leg::Request, |_, _: Join| true),
            false => grid.hold(Leg::Request, |_, _: Append| true),
        };
        grid.execute(AdminCommand::Drain { node: old[5].clone() });
        grid.wait_for_map(|map| map.supernodes.values().any(|it| it.predecessor.is_some()));
        grid.wait(Duration::from_millis(200));
        let (new, before) = (grid.peers(), grid.supernode());
        let (short, other) = if loses_the_old { (&old, &new) } else { (&new, &old) };
        let (shared, own): (Vec<_>, Vec<_>) = short.iter().cloned().partition(|node| other.contains(node));
        assert!(own.len() == 1 && before.predecessor.is_some());
        let lost = [&shared[6..], &own].concat();
        grid.expect_losses(true);
        grid.strike(&lost, ProcessFault::PowerOff);
        grid.let_go();
        grid.wait(A_WHILE);
        let forget = |node: &String| AdminCommand::Forget { node: node.clone(), accept_data_loss: true };
        let forgotten = lost.iter().filter(|node| grid.try_execute(forget(node)).is_ok()).count();
        grid.wait(A_WHILE);
        let case = (is_closed, loses_the_old);
        assert_eq!((forgotten, grid.supernode().term, grid.status().writable), (5, before.term, false), "{case:?}");
        grid.revive(&lost);
        assert_nothing_is_lost(&grid, &backups);
    }
}
