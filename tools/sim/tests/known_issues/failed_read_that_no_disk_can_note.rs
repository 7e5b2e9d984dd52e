//! A read fails on a lost block while no peer's disk can write, and then all peers lose power. Nothing is left of
//! the quarantine, so a new backup relies on that block until repair comes upon it. See journal 881.

use std::time::Duration;

use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::Fill;

#[test]
#[ignore = "a known issue"]
fn no_backup_relies_on_a_block_whose_failed_read_no_disk_could_note() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    grid.expect_losses(true);
    let (peers, ledger) = (grid.peers(), grid.data(3000));
    grid.back_up("monday", &ledger);
    grid.settle();
    grid.wait(Duration::from_secs(5));
    // As if the container were too old to be verified after a mount.
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.spoil(&peers[1..5], "container", 0);
    grid.inject_disk_fault(&peers, DiskFault::Failing(1.0));
    assert!(grid.restore("monday").is_err());
    grid.strike(&peers, ProcessFault::PowerOff);
    grid.calm();
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.wait(Duration::from_secs(10));

    grid.back_up("tuesday", &ledger);
    assert!(grid.restore("tuesday") == Ok(ledger), "the new backup is broken too");
}
