//! In a large grid, calls for many blocks go through other nodes. None of those can keep a call from its answer.

use std::time::Duration;

use gridvault_api::{NewBlock, Pace};
use gridvault_block::{Block, Domain, Origin, Packed};
use gridvault_sim::{Blow, Shape, SimGrid};
use tokio::time::Instant;

const LOST: &str = "a bundle that did not get through";

fn large_grid() -> SimGrid {
    let mut shape = Shape { nodes: 80, ..Shape::default() };
    shape.settings.slots_per_node = 12;
    let grid = SimGrid::new(7, shape);
    grid.wait_until_healthy();
    grid
}

/// Writes blocks for most supernodes and asks for them again, with no client to retry. Returns how long that took.
fn write_and_ask(grid: &SimGrid, gateway: &str) -> Duration {
    let leaf = |data: bytes::Bytes| NewBlock {
        address: Block::leaf(data.clone()).address(Domain::SHARED),
        children: Vec::new(),
        packed: Packed::raw(data),
        origin: Origin::default(),
    };
    let blocks: Vec<_> = (0..300).map(|_| leaf(grid.data(64))).collect();
    let addresses: Vec<_> = blocks.iter().map(|block| block.address).collect();
    let timed = grid.call(gateway, async |gateway| {
        let began = Instant::now();
        let written = gateway.write(blocks, Pace::Bulk).await?;
        assert!(written.iter().map(|receipt| receipt.address).eq(addresses.iter().copied()));
        assert!(gateway.query(addresses).await?.into_iter().eq(written.into_iter().map(Some)));
        Ok(began.elapsed())
    });
    timed.unwrap()
}

/// The gateway that has the lowest number, and the next node in its row.
fn neighbours(grid: &SimGrid) -> [String; 2] {
    let map = grid.map();
    [0, 1].map(|place| map.nodes.values().nth(place).unwrap().card.name.clone())
}

#[test]
fn a_neighbour_that_cannot_pass_a_request_on_is_gone_round() {
    let grid = large_grid();
    let [gateway, neighbour] = neighbours(&grid);
    write_and_ask(&grid, &gateway);
    assert!(!grid.has_reached(LOST));

    // Nine is the side of the square, so this one is in the neighbour's column.
    let below = grid.map().nodes.values().nth(10).unwrap().card.name.clone();
    grid.cut(&[neighbour], &[below]);
    write_and_ask(&grid, &gateway);
    grid.assert_reached(LOST);
}

#[test]
fn a_neighbour_that_dies_or_freezes_stalls_no_call_for_three_seconds() {
    for blow in [Blow::Kill, Blow::Freeze] {
        let grid = large_grid();
        let [gateway, neighbour] = neighbours(&grid);
        grid.strike(&[neighbour], blow);
        assert!(write_and_ask(&grid, &gateway) < Duration::from_secs(3));
        grid.assert_reached(LOST);
        grid.wait(Duration::from_secs(4));
        assert!(write_and_ask(&grid, &gateway) < Duration::from_secs(1));
    }
}
