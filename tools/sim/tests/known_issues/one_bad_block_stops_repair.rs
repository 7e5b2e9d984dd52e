//! While an owner is dead and has no stand-in, one block that cannot be decoded stops the repair of its whole container.
//!
//! Twelve nodes. One dies, one gets a new disk, and two fragments of one block rot. The new disk never gets any block of
//! that container.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{NewBlock, Pace};
use gridvault_block::{Block, Compressed, Salt};
use gridvault_sim::{ProcessFault, Shape, SimGrid};

fn leaf(data: Bytes) -> NewBlock {
    let address = Block::leaf(data.clone()).address(Salt::default());
    NewBlock { address, children: Vec::new(), compressed: Compressed::raw(data) }
}

#[test]
#[ignore = "a known issue"]
fn one_block_that_cannot_be_decoded_stops_no_repair_of_its_neighbours() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.container_bytes = 1 << 20;
    let grid = SimGrid::new(7, shape);
    grid.expect_losses(true);
    let (peers, bad, good) = (grid.peers(), grid.data(900), grid.data(9));
    let [bad, good] = [bad, good].map(leaf);
    for block in [&good, &bad] {
        grid.call(&peers[0], async |gateway| gateway.write(vec![block.clone()], Pace::Prompt).await).unwrap();
    }
    grid.settle();
    grid.wait(Duration::from_secs(5));
    grid.strike(&peers[11..], ProcessFault::Kill);
    grid.rot_containers(&peers[2..4]);
    grid.wipe(&peers[1..2]);
    grid.revive(&peers[1..2]);
    grid.wait(Duration::from_secs(600));
    let (status, holders) = (grid.status(), grid.holders_of(good.address).len());
    assert_eq!(holders, 12, "margin {:?}, {:?}, {} lost", status.margin, status.health, status.lost_blocks);
}
