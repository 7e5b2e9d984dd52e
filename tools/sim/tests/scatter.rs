//! A call for many blocks meets many nodes. No one of them can fail it.

use std::time::Duration;

use gridvault_api::{Answer, NewBlock, Pace, QueryIntent};
use gridvault_block::{Block, Compressed, Salt};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::leader::Write;
use tokio::time::Instant;

fn large_grid() -> SimGrid {
    let mut shape = Shape { nodes: 80, ..Shape::default() };
    shape.settings.slots_per_node = 12;
    let grid = SimGrid::new(7, shape);
    grid.wait_until_healthy();
    grid
}

/// For most supernodes.
fn new_blocks(grid: &SimGrid) -> Vec<NewBlock> {
    let leaf = |data: bytes::Bytes| NewBlock {
        address: Block::leaf(data.clone()).address(Salt::default()),
        children: Vec::new(),
        compressed: Compressed::raw(data),
    };
    (0..300).map(|_| leaf(grid.data(64))).collect()
}

/// Writes blocks and asks for them again, with no client to retry. Returns how long that took.
fn write_and_ask(grid: &SimGrid, gateway: &str) -> Duration {
    let blocks = new_blocks(grid);
    let addresses: Vec<_> = blocks.iter().map(|block| block.address).collect();
    let timed = grid.call(gateway, async |gateway| {
        let began = Instant::now();
        let written = gateway.write(blocks, Pace::Bulk).await?;
        assert!(written.iter().map(|receipt| receipt.address).eq(addresses.iter().copied()));
        assert!(
            gateway.query(addresses, QueryIntent::Find).await?.into_iter().eq(written.into_iter().map(Answer::Stored))
        );
        Ok(began.elapsed())
    });
    timed.unwrap()
}

fn two_nodes(grid: &SimGrid) -> [String; 2] {
    let map = grid.map();
    [0, 1].map(|place| map.nodes.values().nth(place).unwrap().info.name.clone())
}

#[test]
fn a_node_that_dies_or_freezes_stalls_no_call_for_three_seconds() {
    for fault in [ProcessFault::Kill, ProcessFault::Freeze] {
        let grid = large_grid();
        let [gateway, other] = two_nodes(&grid);
        grid.strike(&[other], fault);
        assert!(write_and_ask(&grid, &gateway) < Duration::from_secs(3));
        grid.wait(Duration::from_secs(4));
        assert!(write_and_ask(&grid, &gateway) < Duration::from_secs(1));
    }
}

#[test]
fn a_write_is_not_sent_again_for_a_client_that_has_hung_up() {
    let grid = SimGrid::new(7, Shape { nodes: 13, ..Shape::default() });
    let (peers, (_, doomed)) = (grid.peers(), grid.supernode().leader().unwrap());
    grid.hold(Leg::Request, move |_, write: Write| write.leader == doomed);
    let write = grid.begin_write_at(&peers[1], new_blocks(&grid));
    grid.wait(Duration::from_secs(1));
    grid.assert_reached("a held request");
    write.abort();
    grid.strike(&peers[..1], ProcessFault::Kill);
    grid.wait(Duration::from_secs(20));
    let status = grid.status();
    assert!(status.writable);
    assert_eq!(status.blocks, 0);
}

#[test]
fn a_slow_write_that_loses_one_leader_is_finished_by_its_gateway() {
    let mut shape = Shape::default();
    shape.settings.slots_per_node = 6;
    let grid = SimGrid::new(7, shape);
    grid.wait_until_healthy();
    let (peers, blocks) = (grid.peers(), new_blocks(&grid));
    let (_, doomed) = grid.supernode().leader().unwrap();
    grid.hold(Leg::Request, move |_, write: Write| write.leader == doomed);
    let write = grid.begin_write_at(&peers[1], blocks);
    grid.wait(Duration::from_secs(6));
    grid.strike(&peers[..1], ProcessFault::Kill);
    assert_eq!(grid.finish(write).unwrap().len(), 300);
}
