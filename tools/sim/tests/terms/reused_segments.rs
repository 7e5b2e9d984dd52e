//! R4, R11: a segment of the journal that overwrites an earlier one is replayed, and kept, like any other.

use std::time::Duration;

use bytes::Bytes;
use gridvault_sim::{DiskFault, Hardware, Leg, Shape, SimGrid};
use gridvault_wire::peer::Fill;

const A_WHILE: Duration = Duration::from_secs(30);
const REUSED: &str = "a segment that overwrites an earlier one";
const KEPT: &str = "a segment of the journal that is kept";

/// Twelve hard disks, whose journals are into their fourth segments, and the backups that have brought them there.
fn busy_grid(seed: u64) -> (SimGrid, Vec<Bytes>) {
    let grid = SimGrid::new(seed, Shape { nodes: 12, ..Shape::to_scale(Hardware::HARD_DISK) });
    let mut backups = Vec::new();
    // The last backups follow the flush of the third segment, so that their fragments are in no container yet.
    let mut last_backups = 0;
    while last_backups < 3 {
        assert!(backups.len() < 1000, "no segment is reused");
        last_backups += usize::from(grid.times_reached(REUSED) >= 24);
        backups.push(grid.data(150_000));
        grid.back_up(&format!("night {}", backups.len() - 1), &backups[backups.len() - 1]);
    }
    grid.assert_reached(REUSED);
    (grid, backups)
}

fn restore_all(grid: &SimGrid, backups: Vec<Bytes>) {
    for (night, backup) in backups.into_iter().enumerate() {
        assert!(grid.restore(&format!("night {night}")) == Ok(backup), "night {night} is lost");
    }
}

#[test]
fn r4_what_a_reused_segment_has_acknowledged_is_durable_on_every_peer() {
    for seed in 0..2 {
        let (grid, backups) = busy_grid(seed);
        let peers = grid.peers();
        grid.hold(Leg::Request, |_, _: Fill| true);
        grid.lose_all_unsynced(&peers);
        grid.destroy(&peers[..3]);
        grid.revive(&peers[3..]);
        grid.wait(A_WHILE);
        restore_all(&grid, backups);
        assert!(!grid.has_reached(KEPT), "what an earlier segment had left has passed for damage");
    }
}

#[test]
fn r11_a_reused_segment_that_could_not_be_read_gives_its_fragments_back() {
    let (grid, backups) = busy_grid(7);
    let peers = grid.peers();
    grid.expect_losses(true);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.lose_all_unsynced(&peers[1..4]);
    grid.inject_disk_fault(&peers[1..4], DiskFault::FilesUnreadable("journal/"));
    grid.revive(&peers[1..4]);
    grid.wait(2 * A_WHILE);
    grid.assert_reached(KEPT);
    grid.destroy(&peers[4..5]);
    grid.let_go();
    grid.calm();
    grid.wait(2 * A_WHILE);
    restore_all(&grid, backups);
    grid.assert_reached("fragments that come back from a segment that was kept");
}
