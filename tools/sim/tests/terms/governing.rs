//! A coordinator keeps the lease only while it governs, and no wait begins again with a new coordinator.

use std::time::Duration;

use gridvault_api::AdminCommand;
use gridvault_protocol::map::Settings;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::control::{Echo, Fence, Register};

const A_WHILE: Duration = Duration::from_secs(20);

fn grid_with(coordinators: usize, choose: impl FnOnce(&mut Settings)) -> SimGrid {
    let mut shape = Shape { coordinators, window_bytes: 16 << 10, ..Shape::default() };
    choose(&mut shape.settings);
    let grid = SimGrid::new(1, shape);
    grid.back_up("monday", &grid.data(30_000));
    grid
}

fn keep_restarting_the_coordinator(grid: &SimGrid, times: usize) {
    for _ in 0..times {
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
        grid.revive(&grid.coordinators());
        grid.wait(A_WHILE);
    }
}

#[test]
fn a_coordinator_that_no_node_can_call_leaves_the_lease_to_another() {
    let grid = grid_with(3, |_| {});
    grid.bar_calls_to(&[grid.status().coordinator.unwrap()]);
    grid.execute(AdminCommand::Scrub);
}

#[test]
fn so_does_one_that_has_reached_no_node_since_it_got_the_lease() {
    let grid = grid_with(3, |_| {});
    let coordinators = grid.coordinators();
    grid.strike(&coordinators, ProcessFault::Kill);
    grid.cut(&coordinators[..1], &grid.nodes());
    grid.revive(&coordinators[..1]);
    grid.wait(A_WHILE);
    grid.revive(&coordinators);
    grid.wait(A_WHILE);
    assert!(grid.status().coordinator.is_some());
}

#[test]
fn the_status_names_no_coordinator_that_no_node_can_call() {
    let grid = grid_with(1, |_| {});
    grid.bar_calls_to(&grid.coordinators());
    grid.wait(A_WHILE);
    assert_eq!(grid.status().coordinator, None);
    grid.calm();
    grid.wait(A_WHILE);
    assert!(grid.status().coordinator.is_some());
}

#[test]
fn a_coordinator_whose_maps_do_not_arrive_leaves_the_lease_to_another() {
    let grid = grid_with(3, |_| {});
    let author = grid.map().lineage.author;
    grid.hold_maps(move |_, map| map.lineage.author == author);
    grid.strike(&grid.peers()[3..4], ProcessFault::Kill);
    grid.back_up("tuesday", &grid.data(30_000));
}

#[test]
fn a_coordinator_whose_large_packets_are_lost_leaves_the_lease_before_it_is_needed() {
    let grid = grid_with(3, |_| {});
    let active = grid.status().coordinator.unwrap();
    grid.narrow(std::slice::from_ref(&active));
    grid.wait(A_WHILE);
    assert!(grid.status().coordinator.is_some_and(|now| now != active));
}

#[test]
fn so_does_one_that_loses_them_to_enough_nodes_to_hold_up_a_failover() {
    let grid = grid_with(3, |_| {});
    let (author, peers) = (grid.map().lineage.author, grid.peers());
    let [for_echoes, for_fences] = [(); 2].map(|()| peers[1..6].to_vec());
    grid.hold(Leg::Request, move |to, _: Echo| for_echoes.iter().any(|it| it == to));
    grid.hold(Leg::Request, move |to, _: Fence| for_fences.iter().any(|it| it == to));
    grid.wait(2 * A_WHILE);
    assert_eq!(grid.map().lineage.author, author);
    grid.strike(&peers[6..7], ProcessFault::Kill);
    grid.wait(A_WHILE);
    assert_ne!(grid.map().lineage.author, author);
}

#[test]
fn the_wait_before_a_repair_outlasts_its_coordinators() {
    let grid = grid_with(1, |settings| settings.rebuild_after = 3 * A_WHILE);
    let is_waiting = || grid.map().slots().any(|slot| slot.absent_owner.is_some());
    grid.strike(&grid.peers()[3..4], ProcessFault::Kill);
    keep_restarting_the_coordinator(&grid, 1);
    grid.set_clock_error(&grid.coordinators(), 3_600_000);
    keep_restarting_the_coordinator(&grid, 1);
    assert!(is_waiting());
    keep_restarting_the_coordinator(&grid, 2);
    assert!(!is_waiting());
}

#[test]
fn the_postponement_of_an_epoch_outlasts_its_coordinators() {
    let grid = grid_with(1, |settings| settings.postpone_at_most = Duration::from_secs(10));
    // A new coordinator waits some seconds for the backups that may have used a node which it has never heard.
    grid.strike(&grid.peers()[3..4], ProcessFault::Kill);
    grid.wait(A_WHILE);
    grid.execute(AdminCommand::Collect { audit: false });
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    let epoch = grid.map().collection.epoch;
    assert!(epoch < grid.map().collection.requested);
    for _ in 0..8 {
        grid.revive(&grid.coordinators());
        grid.wait(Duration::from_secs(5));
        grid.strike(&grid.coordinators(), ProcessFault::Kill);
    }
    assert!(grid.map().collection.epoch > epoch);
}

#[test]
fn a_clock_that_was_ahead_once_puts_off_no_scrub_and_no_epoch() {
    let grid = grid_with(1, |settings| (settings.scrub_every, settings.epoch_every) = (2 * A_WHILE, 2 * A_WHILE));
    grid.set_clock_error(&grid.coordinators(), 365 * 86_400_000);
    grid.wait(Duration::from_secs(5));
    grid.set_clock_error(&grid.coordinators(), 0);
    let before = grid.map();
    keep_restarting_the_coordinator(&grid, 5);
    assert!(grid.map().scrub.pass > before.scrub.pass && grid.map().collection.epoch > before.collection.epoch);
}

#[test]
fn a_new_coordinator_does_not_deny_a_node_that_has_yet_to_register() {
    let grid = grid_with(1, |_| {});
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.add_node();
    let node = grid.nodes().pop().unwrap();
    grid.wait(A_WHILE);
    // Its first registration is lost.
    let is_first = std::sync::atomic::AtomicBool::new(true);
    let name = node.clone();
    grid.hold(Leg::Request, move |_, Register(report)| {
        report.info.name == name && is_first.swap(false, std::sync::atomic::Ordering::Relaxed)
    });
    grid.revive(&grid.coordinators());
    grid.execute(AdminCommand::Drain { node });
}

#[test]
fn a_slow_registry_keeps_its_coordinator_which_still_replaces_a_dead_node() {
    for sync_ms in [300, 700, 1200] {
        let grid = grid_with(3, |_| {});
        let author = grid.map().lineage.author;
        grid.slow_down_registry(Duration::from_millis(sync_ms));
        grid.wait(3 * A_WHILE);
        grid.strike(&grid.peers()[3..4], ProcessFault::Kill);
        let backup = grid.begin_back_up("tuesday", &grid.data(3_000), Duration::ZERO);
        grid.wait(A_WHILE);
        assert!(backup.is_finished(), "with syncs of {sync_ms} ms");
        grid.finish(backup).unwrap();
        assert_eq!(grid.map().lineage.author, author, "with syncs of {sync_ms} ms");
    }
}

#[test]
fn with_a_slow_registry_a_coordinator_that_is_dead_or_blind_is_still_replaced() {
    let kill = |grid: &SimGrid, active: &[String]| grid.strike(active, ProcessFault::Kill);
    for fault in [kill, |grid: &SimGrid, active: &[String]| grid.cut(active, &grid.nodes())] {
        let grid = grid_with(3, |_| {});
        let active = grid.status().coordinator.unwrap();
        grid.slow_down_registry(Duration::from_millis(700));
        grid.wait(A_WHILE);
        fault(&grid, std::slice::from_ref(&active));
        grid.wait(2 * A_WHILE);
        assert!(grid.status().coordinator.is_some_and(|now| now != active));
    }
}
