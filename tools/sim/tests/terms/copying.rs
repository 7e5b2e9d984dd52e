//! R11: moves, rewrites and scrubs.

use std::time::Duration;

use gridvault_api::{AdminCommand, Health};
use gridvault_block::Compressed;
use gridvault_sim::{DiskFault, Shape, SimGrid};

use crate::{grid, interrupt_write, leaf};

#[test]
fn r11_a_slot_keeps_its_fragments_all_through_a_move() {
    let grid = grid();
    grid.back_up("monday", &grid.data(20_000));
    let peers = grid.peers();
    let spares: Vec<_> = grid.nodes().into_iter().filter(|node| !peers.contains(node)).collect();
    // The new owner can get the log from the leader, but no fragments.
    grid.cut(&spares, &peers[1..]);
    grid.execute(AdminCommand::Drain { node: peers[5].clone() });
    grid.wait_for_map(|_| !grid.peers().contains(&peers[5]));
    grid.watch_fragments(Duration::from_secs(3));
    grid.calm();
    grid.watch_fragments(Duration::from_secs(3));
    grid.settle();
}

#[test]
fn r11_a_rewrite_that_one_peer_has_missed_replaces_nothing() {
    let grid = grid();
    let (peers, ledger) = (grid.peers(), grid.data(6_000));
    grid.back_up("monday", &[ledger.clone(), grid.data(1_000)].concat().into());
    grid.back_up("tuesday", &ledger);
    grid.delete("monday");
    // This peer takes every batch, but cannot copy its own fragments, nor fetch the others'.
    grid.inject_disk_fault(&peers[5..6], DiskFault::Unreadable(1.0));
    grid.cut(&peers[5..6], &peers[6..]);
    grid.execute(AdminCommand::Collect { audit: false });
    grid.watch_fragments(Duration::from_secs(30));
    grid.calm();
    grid.collect();
    grid.assert_reached("a rewritten container");
}

#[test]
fn r11_a_damaged_block_stays_behind_with_the_fragments_that_it_has() {
    let mut shape = Shape::default();
    (shape.settings.container_bytes, shape.settings.split_at_bytes) = (1 << 20, 16 << 10);
    let grid = SimGrid::new(7, shape);
    let data = grid.data(500);
    let block = leaf(&data, Compressed::raw(data.clone()));
    // Into one container with it, which the split has rewritten.
    grid.back_up("monday", &grid.data(4_000));
    let peers = interrupt_write(&grid, &block, 6);
    grid.back_up("tuesday", &grid.data(17_000));
    grid.wait_for_map(|map| map.supernodes.len() > 1);
    grid.watch_fragments(Duration::from_secs(3));
    grid.settle();
    grid.assert_reached("a rewritten container");
    // A slot that has moved leaves its fragment on the old disk as well (R20), so there may be more holders than six.
    let holders = grid.holders_of(block.address);
    assert!(peers[..6].iter().all(|peer| holders.contains(peer)), "{holders:?}");
    assert_eq!(grid.slots_with_a_fragment_of(block.address), 6);
}

#[test]
fn a_scrub_mends_rot_wherever_it_is() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (peers, ledger) = (grid.peers(), grid.data(20_000));
    grid.back_up("monday", &ledger);
    for three in peers.chunks(3) {
        grid.rot(three, 20);
        grid.carry_out(AdminCommand::Scrub);
        assert_eq!(grid.settle().health, Health::Healthy);
    }
    grid.blackout();
    grid.destroy(&peers[..3]);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}
