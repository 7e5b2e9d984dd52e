//! R13: a disk that has no room for a term's unconfirmed last batch refuses it before it fetches anything.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{NewBlock, Pace};
use gridvault_block::{Block, Compressed, Salt};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{CopyFragments, Fill};

const DISK_BYTES: u64 = 8 << 20;
const A_MINUTE: Duration = Duration::from_secs(60);

fn leaf(data: Bytes) -> NewBlock {
    let address = Block::leaf(data.clone()).address(Salt::default());
    NewBlock { address, children: Vec::new(), compressed: Compressed::raw(data) }
}

fn bytes_fetched_in_vain(has_earlier_backup: bool) -> u64 {
    let mut shape = Shape { nodes: 13, disk_bytes: DISK_BYTES, ..Shape::default() };
    (shape.settings.container_bytes, shape.settings.rebuild_after) = (512 << 10, Duration::from_secs(2));
    let grid = SimGrid::new(1, shape);
    if has_earlier_backup {
        grid.back_up("monday", &grid.data(20_000));
    }
    grid.settle();
    let (peers, blocks) = (grid.peers(), Vec::from_iter((0..20).map(|_| leaf(grid.data(90)))));
    let spare = Vec::from_iter(grid.nodes().into_iter().filter(|node| !peers.contains(node)));
    grid.call(&peers[0], async |gateway| gateway.write(blocks, Pace::Prompt).await).unwrap();
    // No leader is left that saw its last batch acknowledged.
    grid.strike(&grid.nodes(), ProcessFault::PowerOff);
    grid.destroy(&peers[..1]);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.revive(&grid.nodes());
    grid.wait(A_MINUTE);
    grid.inject_disk_fault(&spare, DiskFault::Crowded(DISK_BYTES / 22));
    grid.wait(Duration::from_secs(5));
    grid.let_go();
    grid.wait(A_MINUTE);

    let refusals = || grid.times_reached("a container that has no room");
    let (refused, copied) = (refusals(), grid.bytes_replied::<CopyFragments>());
    grid.wait(2 * A_MINUTE);
    assert!(refusals() > refused, "the leader was to keep asking");
    grid.bytes_replied::<CopyFragments>() - copied
}

#[test]
fn a_disk_that_has_no_room_fetches_nothing_of_a_container_that_holds_only_a_last_batch() {
    assert_eq!(bytes_fetched_in_vain(true), 0, "even if the container holds more");
    assert_eq!(bytes_fetched_in_vain(false), 0, "fragments are fetched that have no room");
}
