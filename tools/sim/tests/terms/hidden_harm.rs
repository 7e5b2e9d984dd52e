//! R10: what a node can know of harm to its disks reaches the margin and the commit check, with no scrub.

use std::time::Duration;

use gridvault_api::{AdminCommand, Health};
use gridvault_sim::{DiskFault, Hardware, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::Fill;

use crate::scrubs::grid_with_a_backup;

#[test]
fn a_drive_that_answers_no_read_leaves_the_margin_and_is_named_until_it_does() {
    for is_busy in [false, true] {
        let (grid, peers) = grid_with_a_backup(1, 12);
        grid.inject_disk_fault(&peers[1..2], DiskFault::Unreadable(1.0));
        for turn in 0..150 {
            if is_busy {
                grid.back_up(&format!("log{turn}"), &grid.data(20));
            }
            grid.wait(Duration::from_millis(500));
        }
        let status = grid.status();
        let named = Vec::from_iter(status.nodes.iter().filter(|it| !it.failed_folders.is_empty()).map(|it| &it.name));
        assert_eq!((status.health, status.margin.nodes, named), (Health::Degraded, 2, vec![&peers[1]]));
        grid.back_up("tuesday", &grid.data(20_000));
        grid.calm();
        assert_eq!(grid.settle().margin.nodes, 3);
    }
}

#[test]
fn a_drive_that_answers_no_read_leaves_the_margin_within_seconds_though_nothing_reads_it() {
    for has_a_coordinator in [true, false] {
        let (grid, peers) = grid_with_a_backup(1, 12);
        grid.strike(
            &Vec::from_iter(grid.coordinators().into_iter().filter(|_| !has_a_coordinator)),
            ProcessFault::Kill,
        );
        grid.wait(Duration::from_secs(2));
        grid.inject_disk_fault(&peers[1..2], DiskFault::Unreadable(1.0));
        grid.wait(Duration::from_secs(6));
        assert_eq!(grid.status().margin.nodes, 2, "with a coordinator: {has_a_coordinator}");
    }
}

#[test]
fn a_drive_that_hangs_leaves_the_margins_within_seconds_though_nothing_uses_it() {
    for hang in [DiskFault::Stalled, DiskFault::SlowReads(100_000)] {
        for (has_a_coordinator, after_ms) in [(true, 0), (true, 1700), (true, 3400), (false, 2000)] {
            let grid = SimGrid::new(1, Shape { nodes: 13, hardware: Some(Hardware::HARD_DISK), ..Shape::default() });
            grid.back_up("monday", &grid.data(20_000));
            assert_eq!(grid.settle().write_margin.nodes, 1);
            let coordinators = grid.coordinators().into_iter().filter(|_| !has_a_coordinator);
            grid.strike(&Vec::from_iter(coordinators), ProcessFault::Kill);
            grid.wait(Duration::from_millis(after_ms));
            grid.inject_disk_fault(&grid.peers()[1..2], hang);
            grid.wait(Duration::from_secs(8));
            let status = grid.status();
            let case = format!("{hang:?} after {after_ms} ms, with a coordinator: {has_a_coordinator}");
            assert_eq!((status.margin.nodes, status.write_margin.nodes), (2, 0), "{case}");
            assert!(status.nodes.iter().all(|node| node.failed_disks == 0), "it may only be spinning up: {case}");
        }
    }
}

#[test]
fn a_drive_that_goes_on_answering_no_read_is_replaced() {
    let (grid, peers) = grid_with_a_backup(1, 14);
    grid.inject_disk_fault(&peers[1..2], DiskFault::Unreadable(1.0));
    for _ in 0..3 {
        grid.wait(Duration::from_secs(100));
        assert!(!grid.peers().contains(&peers[1]));
    }
}

#[test]
fn r10_no_commit_counts_on_containers_that_were_deleted_under_their_nodes() {
    let grid = SimGrid::new(1, Shape { nodes: 12, ..Shape::default() });
    let content = grid.data(60_000);
    let root = grid.back_up("monday", &content);
    let top = crate::receipt(&grid, &grid.peers()[0], root.address);
    grid.blackout();
    grid.settle();
    grid.expect_losses(true);
    grid.delete_files(&grid.peers()[8..], "container");
    assert!(grid.retain_again("tuesday", top).0.is_err());
}

#[test]
fn containers_that_were_deleted_under_idle_nodes_are_rebuilt() {
    let (grid, peers) = grid_with_a_backup(1, 12);
    grid.wait(Duration::from_secs(5));
    grid.delete_files(&peers[9..], "container");
    grid.wait(Duration::from_secs(90));
    assert_eq!(grid.true_margin(), 3);
}

#[test]
fn r10_after_a_loss_to_rot_no_backup_builds_on_the_unread_rest_of_those_disks() {
    for restarts in [false, true] {
        let grid = SimGrid::new(1, Shape { nodes: 12, ..Shape::default() });
        let [first, second] = [(); 2].map(|()| grid.data(30_000));
        let root = grid.back_up("first", &first);
        grid.back_up("second", &second);
        grid.wait(Duration::from_secs(5));
        grid.expect_losses(true);
        let peers = grid.peers();
        grid.spoil(&peers[1..5], "container", 0);
        // The look at the rest has a lower urgency than the check of the container in which a read has failed.
        grid.hold(Leg::Request, move |_, fill: Fill| !restarts && fill.urgency < gridvault_wire::peer::Urgency::High);
        assert!(grid.read(&root).is_err());
        grid.wait(Duration::from_secs(2));
        if restarts {
            grid.blackout();
        }
        grid.back_up("again", &second);
        assert_eq!(grid.restore("again"), Ok(second));
    }
}

#[test]
fn r10_nor_does_one_build_on_the_unread_rest_of_previous_owners() {
    for full in [1, 3] {
        let grid = SimGrid::new(1, Shape::default());
        let [first, second] = [(); 2].map(|()| grid.data(30_000));
        let root = grid.back_up("first", &first);
        grid.back_up("second", &second);
        grid.wait(Duration::from_secs(5));
        grid.expect_losses(true);
        let peers = grid.peers();
        grid.inject_disk_fault(&peers[1..=full], DiskFault::KeptFull);
        grid.wait_for_map(|map| map.slots().filter(|slot| slot.absent_owner.is_some()).count() == full);
        grid.wait(Duration::from_secs(5));
        grid.spoil(&peers[1..5], "container", 0);
        assert!(grid.read(&root).is_err());
        grid.hold(Leg::Request, |_, fill: Fill| fill.urgency < gridvault_wire::peer::Urgency::High);
        grid.wait(Duration::from_secs(2));
        assert_eq!(grid.times_reached("a distrusted disk"), 4);
        grid.back_up("again", &second);
        assert_eq!(grid.restore("again"), Ok(second));
    }
}

#[test]
fn r10_nor_does_one_build_on_it_before_repair_has_judged_the_failed_read() {
    for (seed, slots_per_node, is_flipped) in [(1, 1, true), (2, 4, true), (3, 1, false), (4, 4, false)] {
        let mut shape = Shape { nodes: 12, ..Shape::default() };
        shape.settings.slots_per_node = slots_per_node;
        let grid = SimGrid::new(seed, shape);
        let root = grid.back_up("first", &grid.data(100));
        // This closes its container.
        grid.carry_out(AdminCommand::Scrub);
        let second = grid.back_up("second", &grid.data(100));
        grid.wait(Duration::from_secs(5));
        let top = crate::receipt(&grid, &grid.peers()[0], second.address);
        grid.expect_losses(true);
        (if is_flipped { SimGrid::flip } else { SimGrid::spoil })(&grid, &grid.peers()[1..5], "container", 0);
        grid.hold(Leg::Request, |_, _: Fill| true);
        assert!(grid.read(&root).is_err());
        assert!(grid.retain_again("again", top).0.is_err(), "seed {seed}");
        assert!(grid.read(&second).is_err());
    }
}

#[test]
fn r10_no_backup_builds_on_containers_that_were_truncated_under_their_nodes() {
    for (is_busy, length) in [(false, 0), (true, 0), (false, 100)] {
        let grid = SimGrid::new(1, Shape { nodes: 12, ..Shape::default() });
        let content = grid.data(60_000);
        grid.back_up("monday", &content);
        grid.blackout();
        grid.settle();
        grid.expect_losses(true);
        grid.cut_files(&grid.peers()[8..], "container", length);
        for turn in 0..40 {
            if is_busy {
                grid.back_up(&format!("log{turn}"), &grid.data(20));
            }
            grid.wait(Duration::from_millis(500));
        }
        grid.back_up("tuesday", &content);
        assert!(grid.restore("tuesday") == Ok(content));
    }
}

#[test]
fn r10_a_second_loss_to_rot_makes_the_same_disks_distrust_themselves_at_once_again() {
    let grid = SimGrid::new(1, Shape { nodes: 12, ..Shape::default() });
    let (peers, content) = (grid.peers(), grid.data(100));
    let root = grid.back_up("healed", &content);
    grid.carry_out(AdminCommand::Scrub);
    grid.wait(Duration::from_secs(5));
    grid.expect_losses(true);
    grid.flip(&peers[1..5], "container", 0);
    assert!(grid.read(&root).is_err());
    grid.back_up("healed", &content);
    grid.settle();

    let [first, second] = ["first", "second"].map(|key| {
        grid.carry_out(AdminCommand::Scrub);
        grid.back_up(key, &grid.data(100))
    });
    grid.carry_out(AdminCommand::Scrub);
    grid.wait(Duration::from_secs(5));
    let top = crate::receipt(&grid, &peers[0], second.address);
    grid.flip(&peers[1..5], "container", 0);
    grid.hold(Leg::Request, |_, _: Fill| true);
    assert!(grid.read(&first).is_err());
    assert!(grid.retain_again("again", top).0.is_err());
}

#[test]
fn r10_a_truncation_that_a_read_has_met_shows_the_others_on_those_disks() {
    let grid = SimGrid::new(1, Shape { nodes: 12, ..Shape::default() });
    let [first, second] = ["first", "second"].map(|key| {
        grid.carry_out(AdminCommand::Scrub);
        grid.back_up(key, &grid.data(100))
    });
    let top = crate::receipt(&grid, &grid.peers()[0], second.address);
    // The disks' own rounds begin again.
    grid.blackout();
    grid.settle();
    grid.expect_losses(true);
    grid.cut_files(&grid.peers()[1..5], "container", 0);
    grid.hold(Leg::Request, |_, _: Fill| true);
    assert!(crate::read(&grid, &grid.peers()[6], first.address).is_err());
    assert!(grid.retain_again("again", top).0.is_err());
}

#[test]
fn r10_the_other_supernodes_of_rotten_disks_hear_of_them_without_a_coordinator() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.slots_per_node = 4;
    let grid = SimGrid::new(1, shape);
    let roots = Vec::from_iter((0..12).map(|key| grid.back_up(&format!("key {key}"), &grid.data(100))));
    grid.carry_out(AdminCommand::Scrub);
    grid.wait(Duration::from_secs(10));
    grid.expect_losses(true);
    let peers = grid.peers();
    grid.strike(&grid.coordinators(), gridvault_sim::ProcessFault::Kill);
    grid.spoil(&peers[1..5], "container", 0);
    grid.hold(Leg::Request, |_, _: Fill| true);
    assert!(roots.iter().all(|root| crate::is_offered(&grid, &peers[7], root.address)));
    assert!(crate::read(&grid, &peers[6], roots[0].address).is_err());
    grid.wait(Duration::from_millis(500));
    assert!(!roots.iter().any(|root| crate::is_offered(&grid, &peers[7], root.address)));
}

#[test]
fn no_loss_is_ruled_out_while_an_audit_has_failed() {
    use gridvault_protocol::{map::Map, status::status};
    let (grid, _) = crate::scrubs::grid_with_a_backup(1, 12);
    grid.wait_for_status(|status| status.loss_ruled_out);
    let mut map = Map::clone(&grid.map());
    let report = |name: &str| grid.ask(name, &gridvault_wire::control::Probe::default()).unwrap();
    let reports = map.nodes.iter().map(|(node, member)| (*node, report(&member.info.name))).collect();
    assert!(status(&map, &reports, Default::default()).loss_ruled_out);
    map.collection.audit_failed = true;
    assert!(!status(&map, &reports, Default::default()).loss_ruled_out);
}

#[test]
fn r10_disks_whose_rot_has_failed_a_restore_leave_the_margin_however_slow_repair_is() {
    for down in [0, 1] {
        let grid = SimGrid::new(1, Shape { nodes: 12, ..Shape::default() });
        let root = grid.back_up("first", &grid.data(100));
        grid.carry_out(AdminCommand::Scrub);
        grid.back_up("second", &grid.data(100));
        grid.wait(Duration::from_secs(5));
        let peers = grid.peers();
        grid.strike(&peers[8..8 + down], gridvault_sim::ProcessFault::Kill);
        grid.wait(Duration::from_secs(20));
        grid.expect_losses(true);
        grid.hold(Leg::Request, |_, _: Fill| true);
        // So that repair is at work when the restore fails.
        grid.execute(AdminCommand::Scrub);
        grid.wait(Duration::from_millis(500));
        grid.flip(&peers[1..5], "container", 0);
        assert!(grid.read(&root).is_err());
        grid.wait(Duration::from_secs(1));
        assert_eq!(grid.status().margin.nodes, 0, "with {down} down");
    }
}

#[test]
fn r10_an_append_does_not_hide_that_an_open_container_was_truncated() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.container_bytes = 1 << 20;
    let grid = SimGrid::new(1, shape);
    let content = grid.data(60_000);
    grid.back_up("monday", &content);
    grid.wait(Duration::from_secs(3));
    grid.expect_losses(true);
    grid.cut_files(&grid.peers()[8..], "container", 0);
    grid.back_up("log", &grid.data(20));
    grid.wait(Duration::from_secs(20));
    grid.back_up("tuesday", &content);
    assert!(grid.restore("tuesday") == Ok(content));
}
