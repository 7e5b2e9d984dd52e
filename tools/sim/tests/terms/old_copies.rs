//! R5: a majority of old copies agree with each other, but the registry knows how far their supernode had got.

use gridvault_api::{Error, Health};
use gridvault_sim::{ProcessFault, Shape, SimGrid};

use crate::majorities::{A_WHILE, assert_nothing_is_lost, back_up_more, grid_of};

#[track_caller]
fn assert_refuses(grid: &SimGrid) {
    grid.expect_losses(true);
    assert!(grid.restore("day0").is_err_and(|why| why.contains("old copies")));
    assert!(grid.try_back_up("stale", &grid.data(100)).is_err_and(|why| why.to_string().contains("old copies")));
    grid.assert_reached("a term whose disks all lack an acknowledged batch");
    let status = grid.status();
    assert_eq!(status.health, Health::Unavailable);
    assert!(status.standstill.is_some_and(|why| why.contains("old copies")));
}

#[test]
fn r5_old_copies_of_all_disks_answer_nothing_until_the_originals_are_back() {
    for (has_had_a_new_term, does_coordinator_restart) in [(false, false), (false, true), (true, false), (true, true)] {
        let grid = grid_of(12, 0);
        let nodes = grid.nodes();
        let copies = grid.snapshot(&nodes);
        if has_had_a_new_term {
            grid.blackout();
            grid.settle();
        }
        let backups = back_up_more(&grid, 1);
        grid.wait(A_WHILE / 10);
        grid.strike(&nodes, ProcessFault::PowerOff);
        if does_coordinator_restart {
            grid.strike(&grid.coordinators(), ProcessFault::PowerOff);
            grid.revive(&grid.coordinators());
            grid.wait(A_WHILE);
        }
        let originals = grid.snapshot(&nodes[..9]);
        grid.roll_back(copies);
        grid.revive(&nodes);
        assert_refuses(&grid);

        grid.roll_back(originals);
        grid.revive(&nodes);
        assert_nothing_is_lost(&grid, &backups);
    }
}

#[test]
fn r5_seven_old_copies_end_no_term_though_the_other_five_disks_are_given_up() {
    let grid = grid_of(12, 0);
    let peers = grid.peers();
    let (old, others) = peers.split_at(7);
    let copies = grid.snapshot(old);
    let backups = back_up_more(&grid, 1);
    grid.wait(A_WHILE / 10);
    grid.strike(&peers, ProcessFault::PowerOff);
    let originals = grid.snapshot(old);
    grid.roll_back(copies);
    grid.revive(old);
    grid.wait(A_WHILE);
    grid.forget_accepting_loss(others);
    others.iter().for_each(|_| grid.add_node());
    assert_refuses(&grid);

    grid.roll_back(originals);
    grid.revive(&peers);
    assert_nothing_is_lost(&grid, &backups);
}

#[test]
fn r5_a_rebuild_of_the_registry_does_not_let_old_copies_go_on() {
    let grid = grid_of(12, 0);
    let nodes = grid.nodes();
    let copies = grid.snapshot(&nodes);
    back_up_more(&grid, 1);
    grid.wait(A_WHILE / 10);
    grid.roll_back(copies);
    grid.revive(&nodes);
    grid.wait(A_WHILE);
    grid.finish(grid.begin_rebuild()).unwrap();
    grid.wait(A_WHILE);
    assert_refuses(&grid);
}

/// So it is when a whole site is started from copies of its disks, with only the registry as it was.
#[test]
fn r7_old_copies_answer_no_lookup_while_the_coordinators_stand_by_or_the_registry_starts() {
    for is_registry_late in [false, true] {
        let grid = SimGrid::new(7, Shape { nodes: 12, coordinators: 3, ..Shape::default() });
        let (nodes, coordinators) = (grid.nodes(), grid.coordinators());
        grid.back_up("day0", &grid.data(100));
        let copies = grid.snapshot(&nodes);
        back_up_more(&grid, 1);
        grid.wait(A_WHILE / 10);
        let standing_by =
            Vec::from_iter(coordinators.iter().filter(|it| Some(*it) != grid.status().coordinator.as_ref()).cloned());
        grid.strike(&coordinators, ProcessFault::PowerOff);
        grid.roll_back(copies);
        if is_registry_late {
            grid.freeze_registry();
        }
        grid.revive(&[standing_by, nodes.clone()].concat());
        for _ in 0..3 {
            grid.wait(A_WHILE / 200);
            let answer = grid.call(&nodes[0], async |gateway| gateway.look_up(crate::key("day0"), None).await);
            assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}");
        }
        grid.resume_registry();
        grid.wait(A_WHILE);
        assert_refuses(&grid);
    }
}

#[test]
fn r5_supernodes_that_have_written_nothing_since_the_copies_wait_for_the_originals_too() {
    let grid = grid_of(16, 12);
    let (nodes, copies) = (grid.nodes(), grid.snapshot(&grid.nodes()));
    let backups = [("day0".to_owned(), grid.data(20))];
    grid.back_up("day0", &backups[0].1);
    grid.wait(A_WHILE / 10);
    let terms = || Vec::from_iter(grid.map().supernodes.values().map(|supernode| supernode.term));
    let before = terms();
    grid.strike(&nodes, ProcessFault::PowerOff);
    let originals = grid.snapshot(&nodes);
    grid.roll_back(copies);
    grid.revive(&nodes);
    assert_refuses(&grid);
    assert_eq!(terms(), before);

    grid.roll_back(originals);
    grid.revive(&nodes);
    assert_nothing_is_lost(&grid, &backups);
}

/// The way out even if some supernodes have gone on with the copies.
#[test]
fn r5_originals_that_are_put_back_three_nodes_at_a_time_bring_every_backup_back() {
    let grid = grid_of(16, 12);
    let (nodes, copies) = (grid.nodes(), grid.snapshot(&grid.nodes()));
    let backups = back_up_more(&grid, 2);
    grid.wait(A_WHILE / 10);
    grid.strike(&nodes, ProcessFault::PowerOff);
    let originals = Vec::from_iter(nodes.chunks(3).map(|three| grid.snapshot(three)));
    grid.roll_back(copies);
    grid.revive(&nodes);
    assert_refuses(&grid);

    for three in originals {
        grid.roll_back(three);
        grid.revive(&nodes);
        grid.wait(A_WHILE);
    }
    assert_nothing_is_lost(&grid, &backups);
}

#[test]
fn r5_no_supernode_goes_on_with_old_copies_that_are_started_slowly() {
    let grid = grid_of(16, 12);
    grid.wait(A_WHILE);
    let (mut nodes, copies) = (grid.nodes(), grid.snapshot(&grid.nodes()));
    let backups = [("day0".to_owned(), grid.data(20))];
    grid.back_up("day0", &backups[0].1);
    grid.wait(A_WHILE / 10);
    let terms = || Vec::from_iter(grid.map().supernodes.values().map(|supernode| supernode.term));
    let before = terms();
    let map = grid.map();
    let idle = map.supernodes.values().next().unwrap();
    nodes.sort_by_key(|name| !idle.slots.iter().any(|slot| map.nodes[&slot.owner.node].info.name == *name));
    grid.strike(&nodes, ProcessFault::PowerOff);
    let originals = grid.snapshot(&nodes);
    grid.roll_back(copies);
    for node in nodes.chunks(1) {
        grid.revive(node);
        grid.wait(A_WHILE);
    }
    assert_refuses(&grid);
    assert_eq!(terms(), before);

    grid.roll_back(originals);
    grid.revive(&nodes);
    assert_nothing_is_lost(&grid, &backups);
}
