//! R20: disks that were given up return with batches that the grid has gone on without.

use std::time::Duration;

use gridvault_api::Root;
use gridvault_sim::{ProcessFault, Shape, SimGrid};

const A_WHILE: Duration = Duration::from_secs(20);

fn grid_of(nodes: usize) -> (SimGrid, Root) {
    let mut shape = Shape { nodes, ..Shape::default() };
    shape.settings.rebuild_after = Duration::from_secs(2);
    let grid = SimGrid::new(7, shape);
    let early = grid.back_up("early", &grid.data(20_000));
    grid.settle();
    (grid, early)
}

fn back_up_more(grid: &SimGrid) {
    for name in ["monday", "tuesday"] {
        grid.back_up(name, &grid.data(20_000));
        grid.expect_cut_off(name);
    }
    grid.settle();
}

/// Gives the nodes up, adds others, and brings them back.
fn go_on_without(grid: &SimGrid, nodes: &[String]) {
    grid.expect_losses(true);
    grid.wait(A_WHILE);
    grid.forget_accepting_loss(nodes);
    nodes.iter().for_each(|_| grid.add_node());
    grid.wait(A_WHILE);
    assert_eq!(grid.map().cuts.len(), 1);
    grid.revive(nodes);
    grid.wait(A_WHILE);
}

/// With the registry gone too, nothing can tell seven old copies from the originals. The other five are the last resort.
#[test]
fn r20_disks_that_return_to_a_term_that_was_ended_on_seven_old_copies_keep_their_later_backups() {
    let (grid, early) = grid_of(12);
    let peers = grid.peers();
    let (old, others) = peers.split_at(7);
    let past = grid.snapshot(old);
    back_up_more(&grid);
    grid.wait(A_WHILE);
    grid.strike(&[grid.coordinators(), grid.nodes()].concat(), ProcessFault::PowerOff);
    grid.lose_registry();
    grid.roll_back(past);
    grid.revive(old);
    grid.wait(Duration::from_secs(1));
    grid.finish(grid.begin_forced_rebuild()).unwrap();
    grid.revive(&grid.coordinators());
    go_on_without(&grid, others);

    grid.settle();
    assert_eq!(grid.read(&early), Ok(()), "the disks heal what the grid knows of");
    grid.blackout();
    grid.collect();
    grid.settle();
    let (folders, kept) = grid.inspect_set_aside().expect("the disks have set their files aside");
    assert_eq!((folders, kept.roots, kept.dangling_pointers), (5, 3, 0), "{kept:?}");
    assert_eq!(kept.blocks_by_fragments[5], kept.blocks, "each has kept all that it had: {kept:?}");
    grid.assert_reached("a disk that sets its files aside");
    assert_eq!(grid.times_reached("a disk that sets its files aside"), 5);
}

#[test]
fn r20_disks_that_return_with_nothing_more_than_the_grid_has_set_nothing_aside() {
    for do_all_restart in [false, true] {
        let (grid, early) = grid_of(12);
        let peers = grid.peers();
        grid.strike(if do_all_restart { &peers } else { &peers[7..] }, ProcessFault::PowerOff);
        grid.revive(&peers[..7]);
        go_on_without(&grid, &peers[7..]);
        grid.settle();
        assert_eq!(grid.read(&early), Ok(()));
        assert!(grid.inspect_set_aside().is_none());
    }
}

#[test]
fn r20_a_disk_whose_map_rots_long_after_a_cut_sets_nothing_aside() {
    let (grid, _) = grid_of(12);
    let peers = grid.peers();
    grid.strike(&peers[7..], ProcessFault::PowerOff);
    go_on_without(&grid, &peers[7..]);
    grid.back_up("later", &grid.data(20_000));
    grid.settle();
    grid.wait(A_WHILE);
    let node = &grid.peers()[1..2];
    grid.strike(node, ProcessFault::PowerOff);
    grid.flip(node, "map", 100);
    assert!(grid.durable_copy(&node[0]).saved_map().is_none());
    grid.revive(node);
    grid.wait(A_WHILE);
    grid.settle();
    assert!(grid.inspect_set_aside().is_none());
}
