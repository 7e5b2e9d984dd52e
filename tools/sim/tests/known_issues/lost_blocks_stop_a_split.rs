//! Lost blocks in one child of a split must not keep the other child, which has lost nothing, from finishing.

use std::time::Duration;

use gridvault_api::{NewBlock, Pace};
use gridvault_block::{Block, Compressed, Salt};
use gridvault_sim::{Leg, Shape, SimGrid};
use gridvault_wire::peer::Fill;

#[test]
#[ignore = "a known issue"]
fn the_child_that_has_lost_nothing_finishes_its_split() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    (shape.settings.split_at_bytes, shape.settings.container_bytes) = (600_000, 16 << 10);
    let grid = SimGrid::new(1, shape);
    let peers = grid.peers();
    let leaf_in_child = |child: u8| loop {
        let data = grid.data(9000);
        let address = Block::leaf(data.clone()).address(Salt::default());
        if address.0[0] >> 7 == child {
            return NewBlock { address, children: Vec::new(), compressed: Compressed::raw(data) };
        }
    };
    // Each container has a block of the first child, and then one of the second.
    grid.hold(Leg::Request, |_, _: Fill| true);
    while grid.map().supernodes.len() == 1 {
        let blocks = vec![leaf_in_child(0), leaf_in_child(1)];
        drop(grid.call(&peers[0], async |gateway| gateway.write(blocks, Pace::Prompt).await));
        grid.wait(Duration::from_secs(1));
    }
    grid.wait(Duration::from_secs(5));
    grid.spoil(&peers[1..5], "container", 0);
    grid.let_go();
    grid.wait(Duration::from_secs(280));

    let status = grid.status();
    let [_, second] = &status.supernodes[..] else { panic!("it has split again") };
    assert!(status.lost_blocks > 0 && second.fragments == 12, "only the first child was to lose blocks");
    assert!(!second.splitting, "after 280 s, with {} blocks lost in its sibling", status.lost_blocks);
}
