//! R13: scenarios in which background work is short of budget or of room. Their time is virtual, so it is exact.

use std::time::Duration;

use gridvault_api::{AdminCommand, Health, Status};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{Checkpointing, Compare};

/// Each node holds over 20,000 bytes of the backup, and may work through a quarter of that in this time.
const A_WHILE: Duration = Duration::from_secs(20);

fn on_a_small_budget() -> SimGrid {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    // So that it is the containers that take the time, each of them whole.
    shape.settings.checkpoint_after_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    (0..20).for_each(|number| drop(grid.back_up(&format!("page {number}"), &grid.data(10_000))));
    grid.settle();
    grid.carry_out(AdminCommand::SetBudget { bytes_per_second: 250 });
    grid
}

fn status(grid: &SimGrid) -> Status {
    grid.call(&grid.peers()[0], async |gateway| gateway.status().await).unwrap()
}

#[test]
fn r13_a_repair_goes_no_faster_than_the_budget_and_speeds_up_when_that_is_raised() {
    let grid = on_a_small_budget();
    grid.wipe(&grid.peers()[5..6]);
    grid.calm();
    grid.wait(A_WHILE);
    assert!(status(&grid).pending_bytes > 15_000, "{:?}", status(&grid));

    grid.carry_out(AdminCommand::SetBudget { bytes_per_second: 1 << 20 });
    grid.wait(A_WHILE);
    assert_eq!((status(&grid).pending_bytes, status(&grid).health), (0, Health::Healthy));
}

#[test]
fn r13_a_checkpoint_that_finds_no_room_waits_and_fails_no_disk() {
    let grid = SimGrid::new(7, Shape { nodes: 12, disk_bytes: 8 << 20, ..Shape::default() });
    let ledger = grid.data(200_000);
    grid.hold(Leg::Request, |_, _: Checkpointing| true);
    grid.back_up("ledger", &ledger);
    grid.wait(Duration::from_secs(5));
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Crowded(2_000));
    grid.wait(Duration::from_secs(2));
    grid.let_go();
    grid.wait(Duration::from_secs(5));
    assert!(status(&grid).nodes.iter().all(|node| node.failed_disks == 0));
    grid.assert_reached("a checkpoint that has no room");

    grid.calm();
    grid.wait(A_WHILE);
    grid.assert_reached("a checkpoint");
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}

#[test]
fn r13_a_copy_of_a_log_that_finds_no_room_waits_and_fails_no_disk() {
    let mut shape = Shape { nodes: 13, disk_bytes: 8 << 20, ..Shape::default() };
    shape.settings.checkpoint_after_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    let (ledger, peers) = (grid.data(200_000), grid.peers());
    grid.back_up("ledger", &ledger);
    let spare: Vec<_> = grid.nodes().into_iter().filter(|node| !peers.contains(node)).collect();
    // Its room goes after it has been chosen, and before it copies.
    grid.hold(Leg::Request, |_, _: Compare| true);
    grid.strike(&peers[11..], ProcessFault::Kill);
    grid.wait_for_map(|_| grid.peers().contains(&spare[0]));
    grid.inject_disk_fault(&spare, DiskFault::Crowded(30_000));
    grid.wait(Duration::from_millis(1100));
    grid.let_go();
    grid.wait(Duration::from_secs(5));
    assert!(status(&grid).nodes.iter().all(|node| node.failed_disks == 0));
    grid.assert_reached("a log that has no room");

    grid.calm();
    grid.settle();
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}
