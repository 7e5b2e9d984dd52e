//! P1, R13: scenarios in which nodes run short of space or descriptors. A passing error is no verdict on a disk.

use std::time::Duration;

use gridvault_sim::{DiskFault, Shape, SimGrid};

const A_MOMENT: Duration = Duration::from_secs(3);

#[track_caller]
fn assert_no_disk_has_failed(grid: &SimGrid) {
    assert_eq!(grid.status().nodes.iter().map(|node| node.failed_disks).sum::<u32>(), 0);
}

fn disks_come_back_by_themselves_after(fault: DiskFault) {
    let grid = SimGrid::new(7, Shape::default());
    let ledger = grid.data(20_000);
    grid.back_up("monday", &ledger);
    grid.inject_disk_fault(&grid.peers()[..6], fault);
    let during = grid.begin_back_up("during", &grid.data(5_000), Duration::ZERO);
    grid.wait(2 * A_MOMENT);
    grid.calm();
    grid.finish(during).unwrap();
    grid.settle();
    assert_no_disk_has_failed(&grid);
    grid.blackout();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn disks_come_back_by_themselves_after_a_lack_of_descriptors() {
    disks_come_back_by_themselves_after(DiskFault::NoDescriptors);
}

#[test]
fn disks_come_back_by_themselves_after_syncs_that_found_no_space() {
    disks_come_back_by_themselves_after(DiskFault::Overcommitted);
}
