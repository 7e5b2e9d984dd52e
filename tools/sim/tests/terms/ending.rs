//! R5: where a term ends.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{AdminCommand, Error};
use gridvault_block::Compressed;
use gridvault_protocol::map::GENERATION;
use gridvault_protocol::{frame, manifest::Manifest, placement::closing_position};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::Append;

use crate::{depose_leader, grid, is_offered, key, leaf, leave_lookups_to_leaders, read, write};

#[test]
fn r5_disks_that_were_rolled_back_do_not_shorten_the_log() {
    let grid = grid();
    let (peers, ledger) = (grid.peers(), grid.data(3000));
    let past = grid.snapshot(&peers[..3]);
    grid.back_up("monday", &ledger);
    grid.roll_back(past);
    grid.blackout();
    grid.settle();
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r5_a_term_is_not_ended_by_fewer_than_nine_of_its_disks() {
    let grid = grid();
    let (peers, term) = (grid.peers(), grid.supernode().term);
    grid.strike(&peers[..4], ProcessFault::Kill);
    grid.wait(Duration::from_secs(30));
    assert_eq!(grid.supernode().term, term);
    grid.revive(&peers[..1]);
    grid.back_up("monday", &grid.data(100));
}

#[test]
fn r5_one_fence_stops_a_leader() {
    let grid = grid();
    let data = grid.data(500);
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.fence(5);
    assert!(write(&grid, &grid.peers()[0], &leaf(&data, Compressed::raw(data.clone()))).is_err());
}

#[test]
fn r5_nothing_is_acknowledged_past_the_end_of_a_term() {
    // Without a 13th node the next term cannot open, so only the fence tells the peers that this one is over.
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (data, term) = (grid.data(500), grid.supernode().term);
    let old_leader = depose_leader(&grid, || grid.wait_for_map(|_| grid.supernode().term > term));
    assert!(write(&grid, &old_leader, &leaf(&data, Compressed::raw(data.clone()))).is_err());
}

#[test]
fn r5_a_fence_outlasts_a_power_cut() {
    let grid = grid();
    let (peers, leader) = (grid.peers(), usize::from(grid.supernode().leader));
    grid.back_up("monday", &grid.data(100));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    leave_lookups_to_leaders(&grid);
    (1..5).for_each(|peer| grid.fence((leader + peer) % 12));
    grid.strike(&peers[1..5], ProcessFault::PowerOff);
    grid.revive(&peers[1..5]);
    grid.wait(Duration::from_secs(1));
    assert!(grid.call(&peers[0], async |gateway| gateway.look_up(key("monday"), None).await).is_err());
}

#[test]
fn r5_a_batch_past_the_end_of_a_term_is_void() {
    let grid = grid();
    let (peers, data, term) = (grid.peers(), grid.data(500), grid.supernode().term);
    let (block, lucky) = (leaf(&data, Compressed::raw(data.clone())), peers[5].clone());
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.hold(Leg::Request, move |to, append: Append| append.shard.term == term && to != lucky);
    assert!(write(&grid, &peers[0], &block).is_err());
    assert_eq!(grid.holders_of(block.address), peers[5..6]);

    grid.revive(&grid.coordinators());
    grid.back_up("monday", &grid.data(100));
    assert!(grid.peers().contains(&peers[5]));
    // The first term of the restarted coordinator's generation.
    assert_eq!(grid.supernode().term.0, GENERATION, "the peer that had the batch did not break the next term");
    assert!(matches!(read(&grid, &peers[5], block.address), Err(Error::NotFound(_))));
}

#[test]
fn r5_a_handover_whose_closing_batch_reaches_no_peer_starts_at_the_batch_before() {
    let grid = grid();
    let (peers, ledger, old) = (grid.peers(), grid.data(3000), grid.supernode());
    grid.back_up("monday", &ledger);
    let (closing, leader) = (closing_position(old.term), peers[0].clone());
    grid.hold(Leg::Request, move |to, append: Append| {
        to != leader && frame::decode::<Manifest>(&append.manifest).unwrap().link.position == closing
    });
    grid.execute(AdminCommand::Drain { node: peers[5].clone() });
    grid.wait_for_map(|_| grid.has_reached("a held request"));
    let others: Vec<_> = grid.nodes().into_iter().filter(|node| *node != peers[0]).collect();
    grid.cut(&peers[..1], &others);

    grid.wait_for_map(|_| grid.supernode().predecessor.is_none());
    grid.assert_reached("a rescued handover");
    assert!(grid.supernode().start < closing);
    grid.back_up("tuesday", &grid.data(100));
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn a_term_ends_though_its_longest_log_is_on_a_leader_that_no_peer_can_reach() {
    let grid = grid();
    let (peers, data) = (grid.peers(), grid.data(500));
    let others: Vec<_> = grid.nodes().into_iter().filter(|node| *node != peers[0]).collect();
    grid.cut(&peers[..1], &others);
    // The batch reaches the leader's own disk, and no other.
    drop(write(&grid, &peers[0], &leaf(&data, Compressed::raw(data.clone()))));
    grid.wait(Duration::from_secs(3));
    assert_ne!(grid.peers()[0], peers[0]);
    grid.back_up("monday", &data);
}

/// Returns the one peer that has the batch with `data`. The other peers and the coordinators are left dead.
fn leave_a_batch_on_one_peer(grid: &SimGrid, data: &Bytes) -> String {
    let (mut others, term) = (grid.peers(), grid.supernode().term);
    let (leader, lucky) = (others[0].clone(), others.remove(5));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    let spared = lucky.clone();
    grid.hold(Leg::Request, move |to, append: Append| append.shard.term == term && to != spared);
    assert!(write(grid, &leader, &leaf(data, Compressed::raw(data.clone()))).is_err());
    // Under new mounts, none of them can show that the batch was never acknowledged.
    grid.strike(&others, ProcessFault::Kill);
    lucky
}

#[test]
fn r5_a_term_ends_though_the_only_copy_of_its_last_batch_has_rotted() {
    let grid = grid();
    let data = grid.data(500);
    grid.rot_last_batch(&leave_a_batch_on_one_peer(&grid, &data));
    grid.calm();
    grid.back_up("monday", &data);
    grid.assert_reached("a rotten last batch");
}

#[test]
fn r5_a_term_ends_though_the_only_copy_of_its_last_batch_cannot_be_read() {
    let grid = grid();
    let data = grid.data(500);
    let lucky = leave_a_batch_on_one_peer(&grid, &data);
    grid.calm();
    grid.inject_disk_fault(&[lucky], DiskFault::Unreadable(1.0));
    grid.back_up("monday", &data);
}

#[test]
fn twelve_nodes_take_backups_after_a_loss_though_one_is_a_previous_owner() {
    let grid = SimGrid::new(7, Shape { nodes: 13, ..Shape::default() });
    let (peers, ledger) = (grid.peers(), grid.data(5_000));
    grid.back_up("monday", &ledger);
    // Its stand-in becomes a previous owner when it returns, and stays one for as long as blocks are lost.
    grid.strike(&peers[11..], ProcessFault::PowerOff);
    grid.wait(Duration::from_secs(5));
    grid.destroy(&peers[1..5]);
    grid.calm();
    grid.wait(Duration::from_secs(5));
    grid.forget_accepting_loss(&peers[1..5]);
    (0..3).for_each(|_| grid.add_node());
    grid.back_up("tuesday", &ledger);
    grid.settle();
    grid.watch_fragments(Duration::from_secs(1));
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r5_a_batch_that_its_dead_leader_got_to_only_some_peers_leaves_no_block_in_doubt() {
    for lucky in 1..=10 {
        let grid = grid();
        let (peers, data, term) = (grid.peers(), grid.data(500), grid.supernode().term);
        let top = grid.back_up("monday", &grid.data(20_000)).address;
        let unlucky = peers[1 + lucky..].to_vec();
        grid.hold(Leg::Request, move |to, append: Append| {
            append.shard.term == term && append.fragments.is_some() && unlucky.iter().any(|node| node == to)
        });
        let _write = grid.begin_write_at(&peers[0], vec![leaf(&data, Compressed::raw(data.clone()))]);
        grid.wait(Duration::from_millis(100));
        grid.assert_reached("a held request");
        grid.destroy(&peers[..1]);
        grid.wait(Duration::from_secs(30));
        assert_eq!(grid.status().unconfirmed_blocks, 0, "with the batch on {lucky} peers");
        assert!(is_offered(&grid, &peers[1], top), "R10: with the batch on {lucky} peers");
    }
}

#[test]
fn r5_a_batch_that_only_a_dead_peer_lacks_leaves_no_block_in_doubt() {
    let grid = grid();
    // The first round's result may come before or after the grid has settled.
    grid.wait(Duration::from_secs(2));
    let (peers, data, term) = (grid.peers(), grid.data(500), grid.supernode().term);
    grid.strike(&peers[11..], ProcessFault::Freeze);
    let write = grid.begin_write_at(&peers[0], vec![leaf(&data, Compressed::raw(data.clone()))]);
    grid.wait_for_map(|_| grid.supernode().term > term);
    assert_eq!(grid.supernode().start.number, 3, "the term ends with its opening, level and result, before the write");
    assert!(grid.finish(write).is_ok());
}

#[test]
fn r5_a_leader_whose_disk_is_fenced_acknowledges_nothing_though_all_peers_have_the_batch() {
    let grid = grid();
    let (peers, data, term) = (grid.peers(), grid.data(500), grid.supernode().term);
    let (block, last) = (leaf(&data, Compressed::raw(data.clone())), peers[11].clone());
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.hold(Leg::Reply, move |to, append: Append| append.shard.term == term && to == last);
    let write = grid.begin_write_at(&peers[0], vec![block]);
    grid.wait(Duration::from_millis(100));
    grid.assert_reached("a held reply");
    grid.fence(grid.supernode().leader.into());
    grid.let_go();
    assert!(grid.finish(write).is_err(), "the fence's answer has said that the batch will never be acknowledged");
}
