//! R14: a running backup keeps its receipts valid, even while its input is idle and its gateway is cut off.

use std::time::Duration;

use gridvault_api::AdminCommand;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{leader::WriteRoot, peer::TakeInventory};

/// Runs `fault` for 100 s in the middle of 24 backups, which must all succeed.
fn idle_backups_outlive(seed: u64, epoch_every: Duration, fault: impl Fn(&SimGrid)) {
    let mut shape = Shape { window_bytes: 16 << 10, ..Shape::default() };
    (shape.settings.slots_per_node, shape.settings.epoch_every) = (2, epoch_every);
    let grid = SimGrid::new(seed, shape);
    let begin = |number| grid.begin_back_up(&format!("db{number}"), &grid.data(40_000), Duration::from_secs(120));
    let backups: Vec<_> = (0..24).map(begin).collect();
    grid.wait(Duration::from_secs(8));
    fault(&grid);
    grid.wait(Duration::from_secs(100));
    grid.calm();
    for backup in backups {
        grid.finish(backup).unwrap();
    }
}

#[test]
fn an_idle_backup_leaves_a_gateway_that_is_cut_off() {
    for (seed, epoch_seconds) in [(0, 20), (1, 1)] {
        idle_backups_outlive(seed, Duration::from_secs(epoch_seconds), |grid| grid.isolate(&grid.nodes()[..3]));
    }
}

#[test]
fn an_idle_backup_leaves_a_gateway_that_misses_only_the_coordinators() {
    idle_backups_outlive(2, Duration::from_secs(1), |grid| grid.cut(&grid.nodes()[..3], &grid.coordinators()));
}

#[test]
fn an_idle_backup_outlives_a_time_without_a_coordinator() {
    idle_backups_outlive(3, Duration::from_secs(1), |grid| grid.strike(&grid.coordinators(), ProcessFault::Kill));
}

#[test]
fn receipts_are_renewed_in_a_term_that_collects_garbage_before_it_takes_writes() {
    let grid = SimGrid::new(4, Shape { window_bytes: 16 << 10, ..Shape::default() });
    let backup = grid.begin_back_up("db", &grid.data(100_000), Duration::from_secs(90));
    grid.wait(Duration::from_secs(5));
    // A new term takes no blocks until all 12 owners have told its leader what they have.
    let (late, term) = (grid.peers().remove(5), grid.supernode().term);
    grid.hold(Leg::Request, move |to, _: TakeInventory| to == late);
    grid.fence(3);
    let epoch = grid.epoch();
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait_for_map(|map| map.collection.epoch.0 >= epoch.0 + 5);
    assert!(grid.supernode().term > term && !backup.is_finished());
    grid.let_go();
    grid.finish(backup).unwrap();
}

#[test]
fn a_small_backup_does_not_end_in_doubt_for_the_epoch_of_a_gateway_that_has_long_been_cut_off() {
    let grid = SimGrid::new(5, Shape::default());
    grid.isolate(&grid.nodes()[..3]);
    let epoch = grid.epoch();
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait_for_map(|map| map.collection.epoch.0 >= epoch.0 + 5);
    grid.wait(Duration::from_secs(10));
    // Each first attempt goes unanswered. The later backups leave a gateway at once, since it knows that it is cut off.
    grid.hold(Leg::Reply, |_, _: WriteRoot| true);
    let begin = |number| {
        grid.wait(Duration::from_millis(80));
        grid.begin_back_up(&format!("db{number}"), &grid.data(20), Duration::ZERO)
    };
    let backups = Vec::from_iter((0..60).map(begin));
    let leader = &grid.peers()[..1];
    grid.strike(leader, ProcessFault::Kill);
    grid.revive(leader);
    grid.wait(Duration::from_secs(2));
    grid.let_go();
    backups.into_iter().for_each(|backup| drop(grid.finish(backup).unwrap()));
}
