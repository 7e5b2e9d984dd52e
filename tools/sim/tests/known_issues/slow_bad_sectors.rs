//! Disks whose bad sectors hold lost blocks lose their slots at each look at those, and get them back. See journal 2010.

use std::time::Duration;

use gridvault_api::AdminCommand;
use gridvault_sim::{DiskFault, Hardware, Shape, SimGrid};

#[test]
#[ignore = "known issue: disks with slow bad sectors keep losing and regaining their slots"]
fn looks_at_lost_blocks_in_sectors_that_are_slow_to_fail_let_the_grid_come_to_rest() {
    let mut shape = Shape { hardware: Some(Hardware::HARD_DISK), ..Shape::default() };
    shape.settings.epoch_every = Duration::from_secs(3);
    let grid = SimGrid::new(1, shape);
    grid.back_up("monday", &grid.data(200_000));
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
}
