//! Four disks of a supernode must append to logs that end in pages which they cannot read. The other eight have the
//! logs, but no disk may replace its own, so all four stay failed for as long as the errors last. See journal 882.

use std::time::Duration;

use gridvault_sim::{DiskFault, Shape, SimGrid};

#[test]
#[ignore = "a known issue"]
fn four_disks_that_cannot_append_to_their_logs_are_mended() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let peers = grid.peers();
    grid.back_up("monday", &grid.data(100));
    // Until the journals are empty.
    grid.wait(Duration::from_secs(3));
    grid.inject_disk_fault(&peers, DiskFault::ReadsBeforeWriting);
    (0..64).for_each(|sector| grid.spoil(&peers[1..5], "/log", 512 * sector));
    drop(grid.try_back_up("tuesday", &grid.data(100)));
    grid.assert_reached("a change that an unreadable page blocks");

    grid.wait(Duration::from_secs(300));
    let failed: u32 = grid.status().nodes.iter().map(|node| node.failed_disks).sum();
    assert!(failed == 0, "{failed} disks are still failed after five minutes");
}
