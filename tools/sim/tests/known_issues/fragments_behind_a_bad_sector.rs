//! Three disks set their journals aside, and a fourth dies. The read errors then pass, but for one sector of an earlier
//! backup. The disks do not take back the whole fragments behind it, so a later backup stays lost. See journal 880.

use std::time::Duration;

use gridvault_sim::{DiskFault, Leg, Shape, SimGrid};
use gridvault_wire::peer::Fill;

const A_WHILE: Duration = Duration::from_secs(60);

#[test]
#[ignore = "a known issue"]
fn the_fragments_behind_a_sector_that_stays_bad_come_back() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    // So that no fragment bypasses the journal, and only an idle disk flushes it.
    (shape.settings.container_bytes, shape.limits.segment_bytes) = (1 << 20, 16 << 20);
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    grid.wait(A_WHILE);
    let (peers, ledger) = (grid.peers(), grid.data(100));
    let three = &peers[1..4];
    grid.back_up("monday", &grid.data(2_000));
    let written = three.iter().map(|peer| grid.bytes_of(peer, "journal")).min().unwrap();
    grid.back_up("tuesday", &ledger);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.lose_all_unsynced(three);
    grid.inject_disk_fault(three, DiskFault::FilesUnreadable("journal/"));
    grid.revive(three);
    grid.wait(A_WHILE);
    grid.assert_reached("a segment of the journal that is set aside");
    grid.destroy(&peers[4..5]);
    grid.spoil(three, "journal/unread", written / 2);
    grid.calm();
    grid.wait(A_WHILE);

    let restored = grid.restore("tuesday");
    assert!(restored == Ok(ledger), "the backup behind the bad sector is lost: {:?}", restored.err());
}
