//! Disks whose lost blocks lie in sectors that are slow to fail keep their slots.

use std::time::Duration;

use gridvault_api::AdminCommand;
use gridvault_sim::{DiskFault, Hardware, Shape, SimGrid};

#[test]
fn looks_at_lost_blocks_in_sectors_that_are_slow_to_fail_let_the_grid_come_to_rest() {
    let mut shape = Shape { hardware: Some(Hardware::HARD_DISK), ..Shape::default() };
    shape.settings.epoch_every = Duration::from_secs(3);
    let grid = SimGrid::new(1, shape);
    let root = grid.back_up("monday", &grid.data(200_000));
    grid.wait(Duration::from_secs(5));
    grid.expect_losses(true);
    let peers = grid.peers();
    grid.spoil(&peers[1..5], "container", 0);
    grid.carry_out(AdminCommand::Scrub);
    grid.inject_disk_fault(&peers[1..5], DiskFault::SlowToFail(300));
    let [before, after] = [400, 200].map(|seconds| {
        grid.wait(Duration::from_secs(seconds));
        grid.supernode().term
    });
    assert_eq!(before, after);

    grid.unspoil(&peers[1..5]);
    grid.wait(Duration::from_secs(20));
    assert_eq!(grid.read(&root), Ok(()));
    grid.wait_until_healthy();
}

#[test]
fn a_restore_succeeds_as_soon_as_slow_read_errors_have_passed() {
    let grid = SimGrid::new(1, Shape { hardware: Some(Hardware::HARD_DISK), ..Shape::default() });
    let root = grid.back_up("monday", &grid.data(200_000));
    grid.wait(Duration::from_secs(5));
    grid.expect_losses(true);
    let peers = grid.peers();
    grid.spoil(&peers[1..5], "container", 0);
    grid.carry_out(AdminCommand::Scrub);
    grid.inject_disk_fault(&peers[1..5], DiskFault::SlowToFail(300));
    grid.execute(AdminCommand::Scrub);
    grid.wait(Duration::from_secs(100));
    grid.unspoil(&peers[1..5]);
    assert_eq!(grid.read(&root), Ok(()));
    grid.assert_reached("a client's read of sectors that are spared");
}
