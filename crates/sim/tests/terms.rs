//! Stories in which one of the rules for chains and terms is all that keeps a promise.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use gridvault_api::{Error, Health, Key, NewBlock, Order, Pace, RequestId, Retention, RootRequest};
use gridvault_block::{Address, Block, Domain, Origin, Packed, Receipt};
use gridvault_protocol::{
    frame,
    manifest::{Manifest, Record},
    map::Map,
    steering::closing_position,
};
use gridvault_sim::{Ailment, Blow, Leg, Shape, SimGrid};
use gridvault_wire::{
    control::Fence,
    leader::Write,
    peer::{Append, CheckLog, CheckpointStep, Checkpointing, Fill, Join, Joined, Seat},
};

fn grid() -> SimGrid {
    SimGrid::new(7, Shape::default())
}

fn key(name: &str) -> Key {
    name.parse().unwrap()
}

fn leaf(data: &Bytes, packed: Packed) -> NewBlock {
    NewBlock {
        address: Block::leaf(data.clone()).address(Domain::SHARED),
        children: Vec::new(),
        packed,
        origin: Origin::default(),
    }
}

fn write(grid: &SimGrid, gateway: &str, block: &NewBlock) -> Result<(), Error> {
    grid.call(gateway, async |gateway| gateway.write(vec![block.clone()], Pace::Prompt).await.map(drop))
}

fn parent_of(child: Receipt) -> NewBlock {
    let address = Address::of(Domain::SHARED, &[child.address], &[]);
    NewBlock { address, children: vec![child], packed: Packed::raw(Bytes::new()), origin: Origin::default() }
}

fn receipt(grid: &SimGrid, gateway: &str, address: Address) -> Receipt {
    grid.call(gateway, async |gateway| gateway.query(vec![address]).await).unwrap()[0].expect("the block is offered")
}

fn is_offered(grid: &SimGrid, gateway: &str, address: Address) -> bool {
    matches!(grid.call(gateway, async |gateway| gateway.query(vec![address]).await).as_deref(), Ok([Some(_)]))
}

fn read(grid: &SimGrid, gateway: &str, address: Address) -> Result<Bytes, Error> {
    grid.call(gateway, async |gateway| Ok(gateway.read(vec![address]).await?[0].packed.unpack()?))
}

/// Leaves `block` on all but the last `missing` peers, in a batch that was never acknowledged, and restarts the grid.
fn interrupt_write(grid: &SimGrid, block: &NewBlock, missing: usize) -> Vec<String> {
    let peers = grid.peers();
    grid.strike(&grid.coordinators(), Blow::Kill);
    grid.ail(&peers[12 - missing..], Ailment::Stalled);
    assert!(write(grid, &peers[0], block).is_err());
    grid.blackout();
    peers
}

/// Takes the coordinator's part in ending the term, as far as one follower is concerned. Tells nobody of the new map.
fn draft_next_term(grid: &SimGrid) -> (String, Seat, Arc<Map>) {
    let (mut map, mut next, node) = (Map::clone(&grid.map()), grid.supernode(), grid.peers().remove(1));
    let slot = (next.leader + 1) % 12;
    let (holder, prefix, term) = (next.slots[usize::from(slot)].owner, next.prefix, next.term);
    grid.strike(&grid.coordinators(), Blow::Kill);
    (next.term, next.start) = (term.next(), grid.ask(&node, &Fence { holder, prefix, term }).unwrap());
    map.supernodes.insert(prefix, next);
    map.version += 2;
    (node, Seat { holder, prefix, term: term.next(), slot }, Arc::new(map))
}

/// Freezes the leader until there is another, and wakes it where no news can reach it.
fn depose_leader(grid: &SimGrid, meanwhile: impl FnOnce()) -> String {
    let leader = grid.peers().remove(0);
    let alone = std::slice::from_ref(&leader);
    grid.strike(alone, Blow::Freeze);
    grid.cut(alone, &grid.coordinators());
    meanwhile();
    grid.revive(alone);
    leader
}

#[test]
fn r1_nothing_is_taken_on_a_forged_receipt() {
    let grid = grid();
    let (gateway, root) = (&grid.peers()[1], grid.back_up("monday", &grid.data(100)));
    let forged = Receipt { address: Address([7; 32]), ..receipt(&grid, gateway, root.address) };
    assert!(matches!(write(&grid, gateway, &parent_of(forged)), Err(Error::Invalid(_))));

    let retain = Some(Retention { receipt: forged, metadata: Bytes::new() });
    let request = RootRequest {
        id: RequestId([1; 16]),
        epoch: forged.epoch,
        key: key("a"),
        retain,
        retire: None,
        only_if: None,
        lock: None,
        amend: None,
    };
    assert!(matches!(grid.call(gateway, async |gateway| gateway.write_root(request).await), Err(Error::Invalid(_))));
    assert!(matches!(grid.call(gateway, async |gateway| gateway.renew(vec![forged]).await), Err(Error::Invalid(_))));
}

#[test]
fn r2_a_block_that_does_not_match_its_address_is_not_stored() {
    let grid = grid();
    let (gateway, forged) = (&grid.peers()[1], leaf(&grid.data(500), Packed::raw(grid.data(500))));
    assert!(matches!(write(&grid, gateway, &forged), Err(Error::Invalid(_))));
    assert!(!is_offered(&grid, gateway, forged.address));
}

#[test]
fn r2_a_block_is_no_hit_while_its_batch_is_pending() {
    let grid = grid();
    let (peers, data) = (grid.peers(), grid.data(500));
    let block = leaf(&data, Packed::raw(data.clone()));
    grid.strike(&grid.coordinators(), Blow::Kill);
    grid.ail(&peers[11..], Ailment::Stalled);
    assert!(write(&grid, &peers[0], &block).is_err());
    assert!(!is_offered(&grid, &peers[0], block.address));
    assert!(write(&grid, &peers[0], &block).is_err(), "nor is a second write answered from the first");
}

#[test]
fn r2_a_root_is_not_seen_while_its_batch_is_pending() {
    let grid = grid();
    let (peers, ledger) = (grid.peers(), grid.data(2000));
    grid.back_up("monday", &ledger);
    grid.strike(&grid.coordinators(), Blow::Kill);
    grid.ail(&peers[11..], Ailment::Stalled);
    assert!(grid.try_back_up("tuesday", &ledger).is_err());
    assert!(grid.call(&peers[0], async |gateway| gateway.look_up(key("tuesday"), None).await).is_err());
}

#[test]
fn r2_a_receipt_bears_the_epoch_of_the_chain_though_the_map_is_ahead() {
    let grid = grid();
    let (leader, root) = (&grid.peers()[0], grid.back_up("monday", &grid.data(100)));
    grid.settle();
    let epoch = grid.epoch();
    let advances = |append: Append| {
        let manifest: Manifest = frame::decode(&append.manifest).unwrap();
        manifest.records.iter().any(|record| matches!(record, Record::Advance { .. }))
    };
    grid.hold(Leg::Request, move |_, append| advances(append));
    grid.order(Order::Collect { audit: false });
    grid.wait_for_map(|map| map.collection.epoch > epoch);
    grid.wait(Duration::from_millis(500));
    grid.assert_reached("a held request");
    // With the map's epoch it would outlive a block that the pending verdict condemns.
    assert_eq!(receipt(&grid, leader, root.address).epoch, epoch);
}

#[test]
fn r3_no_log_is_trimmed_before_all_twelve_have_sealed_the_checkpoint() {
    let grid = grid();
    let slow = grid.peers().remove(5);
    grid.hold(Leg::Request, move |to, Checkpointing(_, step)| to == slow && matches!(step, CheckpointStep::Seal(_)));
    grid.hold(Leg::Reply, |_, Checkpointing(_, step)| matches!(step, CheckpointStep::Trim(_)));
    grid.back_up("monday", &grid.data(40_000));
    grid.wait(Duration::from_secs(10));
    grid.assert_reached("a held request");
    assert!(!grid.has_reached("a held reply"));
    grid.let_go();
    grid.wait(Duration::from_secs(1));
    grid.assert_reached("a checkpoint");
}

#[test]
fn r4_eleven_peers_acknowledge_nothing() {
    let grid = grid();
    let (peers, data) = (grid.peers(), grid.data(500));
    grid.strike(&[grid.coordinators(), peers[11..].to_vec()].concat(), Blow::Kill);
    let block = leaf(&data, Packed::raw(data.clone()));
    let written = write(&grid, &peers[0], &block);
    assert_eq!(grid.holders_of(block.address).len(), 11);
    assert!(written.is_err());
}

#[test]
fn r4_a_backup_made_while_a_peer_is_down_survives_three_more() {
    let grid = grid();
    let (peers, ledger) = (grid.peers(), grid.data(3000));
    grid.scrap(&peers[11..]);
    grid.back_up("monday", &ledger);
    grid.scrap(&peers[..3]);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn r4_an_acknowledged_backup_is_on_every_platter() {
    for seed in 0..8 {
        let grid = SimGrid::new(seed, Shape::default());
        let (peers, ledger) = (grid.peers(), grid.data(3000));
        grid.back_up("monday", &ledger);
        grid.blackout();
        grid.scrap(&peers[..3]);
        assert_eq!(grid.restore("monday"), Ok(ledger));
    }
}

#[test]
fn r4_eleven_nodes_serve_reads_and_refuse_writes() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (peers, ledger) = (grid.peers(), grid.data(3000));
    grid.back_up("monday", &ledger);
    grid.strike(&peers[..1], Blow::Kill);
    assert!(matches!(grid.try_back_up("tuesday", &grid.data(100)), Err(gridvault_client::Error::TimedOut(_))));
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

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
    grid.strike(&peers[..4], Blow::Kill);
    grid.wait(Duration::from_secs(30));
    assert_eq!(grid.supernode().term, term);
    grid.revive(&peers[..1]);
    grid.back_up("monday", &grid.data(100));
}

#[test]
fn r5_one_fence_stops_a_leader() {
    let grid = grid();
    let data = grid.data(500);
    grid.strike(&grid.coordinators(), Blow::Kill);
    grid.fence(5);
    assert!(write(&grid, &grid.peers()[0], &leaf(&data, Packed::raw(data.clone()))).is_err());
}

#[test]
fn r5_nothing_is_acknowledged_past_the_end_of_a_term() {
    // Without a 13th node the next term cannot open, so only the fence tells the peers that this one is over.
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (data, term) = (grid.data(500), grid.supernode().term);
    let old_leader = depose_leader(&grid, || grid.wait_for_map(|_| grid.supernode().term > term));
    assert!(write(&grid, &old_leader, &leaf(&data, Packed::raw(data.clone()))).is_err());
}

#[test]
fn r5_a_fence_outlasts_a_power_cut() {
    let grid = grid();
    let (peers, leader) = (grid.peers(), usize::from(grid.supernode().leader));
    grid.back_up("monday", &grid.data(100));
    grid.strike(&grid.coordinators(), Blow::Kill);
    (1..5).for_each(|peer| grid.fence((leader + peer) % 12));
    grid.strike(&peers[1..5], Blow::PowerOff);
    grid.revive(&peers[1..5]);
    grid.wait(Duration::from_secs(1));
    assert!(grid.call(&peers[0], async |gateway| gateway.look_up(key("monday"), None).await).is_err());
}

#[test]
fn r5_a_batch_past_the_end_of_a_term_is_void() {
    let grid = grid();
    let (peers, data, term) = (grid.peers(), grid.data(500), grid.supernode().term);
    let (block, lucky) = (leaf(&data, Packed::raw(data.clone())), peers[5].clone());
    grid.strike(&grid.coordinators(), Blow::Kill);
    grid.hold(Leg::Request, move |to, append: Append| append.seat.term == term && to != lucky);
    assert!(write(&grid, &peers[0], &block).is_err());
    assert_eq!(grid.holders_of(block.address), peers[5..6]);

    grid.revive(&grid.coordinators());
    grid.back_up("monday", &grid.data(100));
    assert!(grid.peers().contains(&peers[5]));
    assert_eq!(grid.supernode().term, term.next(), "the peer that had the batch did not break the next term");
    assert!(matches!(read(&grid, &peers[5], block.address), Err(Error::NotFound(_))));
}

#[test]
fn r5_a_handover_whose_closing_batch_reaches_no_peer_starts_at_the_batch_before() {
    let grid = grid();
    let (peers, ledger, old) = (grid.peers(), grid.data(3000), grid.supernode());
    grid.back_up("monday", &ledger);
    let (closing, leader) = (closing_position(old.term, old.start), peers[0].clone());
    grid.hold(Leg::Request, move |to, append: Append| {
        to != leader && frame::decode::<Manifest>(&append.manifest).unwrap().link.position == closing
    });
    grid.order(Order::Drain { node: peers[5].clone() });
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
fn r6_an_adopted_block_is_no_hit_until_it_is_whole() {
    for missing in [1, 3, 4, 8] {
        let grid = grid();
        let data = grid.data(500);
        let block = leaf(&data, Packed::raw(data.clone()));
        let peers = interrupt_write(&grid, &block, missing);
        // Those that lack it can get the log from the leader, but not nine fragments.
        grid.cut(&peers[12 - missing..], &peers[1..12 - missing]);
        grid.back_up("something else", &grid.data(10));
        assert!(!is_offered(&grid, &peers[0], block.address));
        assert_eq!(write(&grid, &peers[0], &block), Ok(()));
        grid.scrap(&peers[..3]);
        grid.calm();
        grid.wait(Duration::from_secs(5));
        assert_eq!(read(&grid, &peers[11], block.address), Ok(data), "with {missing} fragments missing at first");
    }
}

#[test]
fn r6_an_adopted_block_that_too_few_hold_is_never_found_whole() {
    let grid = grid();
    let data = grid.data(500);
    let block = leaf(&data, Packed::raw(data.clone()));
    let peers = interrupt_write(&grid, &block, 4);
    grid.settle();
    grid.assert_reached("an unconfirmed batch");
    assert!(!is_offered(&grid, &peers[0], block.address));
}

#[test]
fn r7_a_deposed_leader_does_not_answer_with_an_old_root() {
    let grid = grid();
    let old = grid.back_up("ledger", &grid.data(100));
    let old_leader = depose_leader(&grid, || drop(grid.back_up("ledger", &grid.data(100))));
    assert_ne!(grid.call(&old_leader, async |gateway| gateway.look_up(key("ledger"), None).await), Ok(old));
}

#[test]
fn r7_a_deposed_leader_does_not_deny_a_new_block() {
    let grid = grid();
    let mut new = None;
    let old_leader = depose_leader(&grid, || new = Some(grid.back_up("monday", &grid.data(100))));
    let read = read(&grid, &old_leader, new.unwrap().address);
    assert!(matches!(read, Ok(_) | Err(Error::Unavailable(_))), "{read:?}");
}

#[test]
fn r7_nine_peers_confirm_a_term_and_eight_do_not() {
    let grid = grid();
    let (leader, root) = (&grid.peers()[0], grid.back_up("monday", &grid.data(100)));
    let look_up = || grid.call(leader, async |gateway| gateway.look_up(key("monday"), None).await);
    grid.strike(&grid.coordinators(), Blow::Kill);
    (0..3).for_each(|slot| grid.fence(slot));
    assert_eq!(look_up(), Ok(root));
    grid.fence(3);
    assert!(look_up().is_err());
    assert!(grid.call(leader, async |gateway| gateway.list(Default::default()).await).is_err());
}

#[test]
fn r7_blocks_are_read_without_a_leader_or_a_coordinator() {
    let grid = grid();
    let root = grid.back_up("monday", &grid.data(20_000));
    grid.strike(&[grid.coordinators(), grid.peers()[..3].to_vec()].concat(), Blow::Kill);
    assert_eq!(grid.read(&root), Ok(()));
}

#[test]
fn r8_a_node_with_an_old_or_empty_disk_counts_only_once_it_has_caught_up() {
    for empty in [false, true] {
        let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
        let (peers, pages) = (grid.peers(), [(); 12].map(|()| grid.data(4_000)));
        let past = grid.snapshot(&peers[1..4]);
        // A container each, so that catching up takes many steps.
        let roots = pages.map(|page| grid.back_up("ledger", &page));
        grid.carry_out(Order::SetBudget { bytes_per_second: 5_000 });
        grid.roll_back(past);
        if empty {
            grid.wipe(&peers[1..4]);
        }
        grid.calm();
        grid.wait_until_healthy();
        grid.scrap(&peers[4..7]);
        roots.iter().for_each(|root| assert_eq!(grid.read(root), Ok(())));
    }
}

#[test]
fn r8_a_disk_that_returns_rotten_counts_only_once_it_is_mended() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (peers, root) = (grid.peers(), grid.back_up("monday", &grid.data(100)));
    grid.rot_containers(&peers[1..4]);
    assert_eq!(grid.holders_of(root.address).len(), 9);
    grid.blackout();
    // A scrub would find the rot too, but the status must not be ahead of it.
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.wait(Duration::from_secs(10));
    assert_ne!(grid.call(&peers[0], async |gateway| gateway.status().await).unwrap().health, Health::Healthy);
    grid.assert_reached("a held request");
    grid.let_go();
    grid.wait_until_healthy();
    assert_eq!(grid.holders_of(root.address).len(), 12);
    grid.assert_reached("a rotten fragment");
}

#[test]
fn r8_a_disk_that_returns_is_behind_until_its_log_is_verified() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let peers = grid.peers();
    // It has no containers, which would keep it behind by themselves.
    grid.hold(Leg::Request, |_, _: CheckLog| true);
    grid.strike(&peers[5..6], Blow::Kill);
    grid.revive(&peers[5..6]);
    grid.wait(Duration::from_secs(10));
    assert_ne!(grid.call(&peers[0], async |gateway| gateway.status().await).unwrap().health, Health::Healthy);
    grid.assert_reached("a held request");
    grid.let_go();
    grid.settle();
}

#[test]
fn r8_a_disk_that_was_mounted_again_does_not_join_a_term_that_names_its_old_mount() {
    for restarted in [false, true] {
        let grid = grid();
        let (node, seat, map) = draft_next_term(&grid);
        if restarted {
            grid.strike(std::slice::from_ref(&node), Blow::Kill);
            grid.revive(std::slice::from_ref(&node));
            grid.wait(Duration::from_secs(1));
        }
        grid.offer_map(&node, map);
        assert_eq!(grid.ask(&node, &Join(seat)) == Ok(Joined::Done), !restarted);
    }
}

#[test]
fn r8_no_disk_joins_a_term_before_it_has_saved_a_map_that_names_it() {
    // Which of two writes would reach the platter first depends on the delays that are drawn.
    (0..12).for_each(join_while_a_map_is_being_saved);
}

fn join_while_a_map_is_being_saved(seed: u64) {
    let grid = SimGrid::new(seed, Shape::default());
    let (node, seat, map) = draft_next_term(&grid);
    // The disk is still saving one map when the next comes, and the request to join with it.
    grid.ail(std::slice::from_ref(&node), Ailment::Stalled);
    grid.offer_map(&node, Arc::new(Map { version: map.version - 1, ..Map::clone(&grid.map()) }));
    grid.offer_map(&node, map);
    assert!(matches!(grid.ask(&node, &Join(seat)), Ok(Joined::Copying { .. })));
    grid.ail(std::slice::from_ref(&node), Ailment::Slow);
    for _ in 0..100 {
        grid.wait(Duration::from_millis(30));
        let disk = grid.platter(&node);
        assert!(disk.promised(seat.prefix) <= disk.saved_map().unwrap().supernodes[&seat.prefix].term);
    }
    assert!((0..20).any(|_| grid.ask(&node, &Join(seat)) == Ok(Joined::Done)));
}

#[test]
fn r8_a_node_refuses_an_older_map() {
    let grid = grid();
    let (old, peers) = (grid.map(), grid.peers());
    grid.scrap(&peers[..1]);
    grid.back_up("monday", &grid.data(100));
    assert!(grid.offer_map(&peers[1], old.clone()) > Some(old.version));
}

#[test]
fn r9_a_block_that_was_packed_two_ways_is_repaired_as_it_was_acknowledged() {
    let grid = grid();
    let data = Bytes::from(grid.data(100).repeat(20));
    let (raw, compressed) = (leaf(&data, Packed::raw(data.clone())), leaf(&data, Packed::new(&data)));
    let peers = interrupt_write(&grid, &compressed, 6);
    grid.back_up("something else", &grid.data(10));
    assert_eq!(write(&grid, &peers[11], &raw), Ok(()));
    grid.wipe(&peers[..3]);
    grid.calm();
    grid.settle();
    grid.scrap(&peers[3..6]);
    grid.wait(Duration::from_secs(5));
    assert_eq!(read(&grid, &peers[11], raw.address), Ok(data));
}

#[test]
fn r10_a_pointer_block_is_no_hit_while_its_child_may_be_lost() {
    for rotted in [false, true] {
        let mut shape = Shape { nodes: 12, ..Shape::default() };
        shape.settings.slots_per_node = 2;
        let grid = SimGrid::new(7, shape);
        // The parent's leader must not be the one that sees the loss.
        let (map, peers) = (grid.map(), grid.peers());
        let apart = |child| map.supernode_of(&child) != map.supernode_of(&Address::of(Domain::SHARED, &[child], &[]));
        let mut leaves = (0..100).map(|_| grid.data(500)).map(|data| (leaf(&data, Packed::raw(data.clone())), data));
        let (child, data) = leaves.find(|(child, _)| apart(child.address)).unwrap();
        let past = grid.snapshot(&peers[1..5]);
        write(&grid, &peers[0], &child).unwrap();
        let parent = parent_of(receipt(&grid, &peers[0], child.address));
        grid.wait(Duration::from_secs(1));
        if rotted {
            grid.rot_containers(&peers[1..5]);
            grid.order(Order::Scrub);
        } else {
            grid.roll_back(past);
            grid.calm();
        }
        grid.wait(Duration::from_secs(10));
        write(&grid, &peers[0], &parent).unwrap();
        assert_eq!([&child, &parent].map(|block| grid.holders_of(block.address).len()), [8, 12]);
        assert!(!is_offered(&grid, &peers[0], child.address), "R6: a lost block is reported missing");
        assert!(!is_offered(&grid, &peers[0], parent.address), "R10: and so is what may point at it");

        write(&grid, &peers[0], &child).unwrap();
        grid.settle();
        assert!(is_offered(&grid, &peers[0], parent.address));
        assert_eq!(read(&grid, &peers[0], child.address), Ok(data));
    }
}

#[test]
fn r11_a_slot_keeps_its_fragments_all_through_a_move() {
    let grid = grid();
    grid.back_up("monday", &grid.data(20_000));
    let peers = grid.peers();
    let spares: Vec<_> = grid.nodes().into_iter().filter(|node| !peers.contains(node)).collect();
    // The new owner can get the log from the leader, but no fragments.
    grid.cut(&spares, &peers[1..]);
    grid.order(Order::Drain { node: peers[5].clone() });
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
    grid.retire("monday");
    // This peer takes every batch, but cannot copy its own fragments, nor fetch the others'.
    grid.ail(&peers[5..6], Ailment::Unreadable(1.0));
    grid.cut(&peers[5..6], &peers[6..]);
    grid.order(Order::Collect { audit: false });
    grid.watch_fragments(Duration::from_secs(30));
    grid.calm();
    grid.collect();
    grid.assert_reached("a rewritten container");
}

#[test]

fn a_disk_whose_journal_has_rotted_counts_nothing_that_is_only_in_its_cache() {
    for seed in 0..8 {
        let grid = SimGrid::new(seed, Shape { nodes: 12, ..Shape::default() });
        let peer = &grid.peers()[5..6];
        grid.back_up("monday", &grid.data(100));
        grid.rot(peer, 12);
        grid.back_up("tuesday", &grid.data(20_000));
        grid.strike(peer, Blow::Kill);
        grid.revive(peer);
        grid.carry_out(Order::Scrub);
        grid.settle();
        grid.watch_fragments(Duration::from_millis(100));
    }
}

#[test]
fn r11_a_damaged_block_stays_behind_with_the_fragments_that_it_has() {
    let mut shape = Shape::default();
    (shape.settings.container_bytes, shape.settings.split_at_bytes) = (1 << 20, 16 << 10);
    let grid = SimGrid::new(7, shape);
    let data = grid.data(500);
    let block = leaf(&data, Packed::raw(data.clone()));
    // Into one container with it, which the split has rewritten.
    grid.back_up("monday", &grid.data(4_000));
    interrupt_write(&grid, &block, 6);
    grid.back_up("tuesday", &grid.data(17_000));
    grid.wait_for_map(|map| map.supernodes.len() > 1);
    grid.watch_fragments(Duration::from_secs(3));
    grid.settle();
    grid.assert_reached("a rewritten container");
    assert_eq!(grid.holders_of(block.address).len(), 6);
}

#[test]
fn a_scrub_mends_rot_wherever_it_is() {
    let grid = SimGrid::new(7, Shape { nodes: 12, ..Shape::default() });
    let (peers, ledger) = (grid.peers(), grid.data(20_000));
    grid.back_up("monday", &ledger);
    for three in peers.chunks(3) {
        grid.rot(three, 20);
        grid.carry_out(Order::Scrub);
        assert_eq!(grid.settle().health, Health::Healthy);
    }
    grid.blackout();
    grid.scrap(&peers[..3]);
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn a_term_ends_though_its_longest_log_is_on_a_leader_that_no_peer_can_reach() {
    let grid = grid();
    let (peers, data) = (grid.peers(), grid.data(500));
    let others: Vec<_> = grid.nodes().into_iter().filter(|node| *node != peers[0]).collect();
    grid.cut(&peers[..1], &others);
    // The batch reaches the leader's own disk, and no other.
    drop(write(&grid, &peers[0], &leaf(&data, Packed::raw(data.clone()))));
    grid.wait(Duration::from_secs(3));
    assert_ne!(grid.peers()[0], peers[0]);
    grid.back_up("monday", &data);
}

#[test]
fn a_write_that_names_a_damaged_block_twice_heals_it() {
    let grid = grid();
    let data = grid.data(500);
    let block = leaf(&data, Packed::raw(data.clone()));
    let peers = interrupt_write(&grid, &block, 6);
    grid.back_up("something else", &grid.data(10));
    assert_eq!(
        grid.call(&peers[11], async |gateway| gateway.write(vec![block.clone(); 2], Pace::Prompt).await.map(drop)),
        Ok(())
    );
    assert_eq!(read(&grid, &peers[11], block.address), Ok(data));
}

#[test]
fn r6_an_adopted_block_is_not_given_up_while_four_of_its_holders_are_away() {
    let mut shape = Shape { nodes: 16, ..Shape::default() };
    shape.settings.rebuild_after = Duration::from_secs(2);
    let grid = SimGrid::new(7, shape);
    let (peers, data, term) = (grid.peers(), grid.data(500), grid.supernode().term);
    let block = leaf(&data, Packed::raw(data.clone()));
    write(&grid, &peers[11], &block).unwrap();
    // No later batch says that this one was acknowledged, and the next leader has no time to look.
    grid.strike(&peers[..3], Blow::PowerOff);
    grid.wait_for_map(|map| map.supernodes.values().all(|supernode| supernode.term > term));
    grid.strike(&peers[3..4], Blow::PowerOff);
    grid.wait(Duration::from_secs(60));
    let status = grid.call(&peers[11], async |gateway| gateway.status().await).unwrap();
    grid.calm();
    grid.settle();
    assert_eq!(read(&grid, &peers[11], block.address), Ok(data));
    assert_eq!(status.health, Health::Unavailable, "while they were away");
}

/// The operator in a storm repeats any order that a rebuilt map lacks, and so would not notice.
#[test]
fn r8_a_rebuilt_map_keeps_the_orders_that_the_nodes_have_heard_of() {
    let grid = grid();
    grid.back_up("monday", &grid.data(20_000));
    for order in [Order::Drain { node: grid.peers()[5].clone() }, Order::Scrub, Order::Collect { audit: true }] {
        grid.order(order);
    }
    let orders = |map: &Map| {
        let standings: Vec<_> = map.nodes.values().map(|member| member.standing).collect();
        (standings, map.scrub.pass, map.collection.ordered)
    };
    let given = grid.map();
    for node in grid.nodes() {
        grid.offer_map(&node, given.clone());
    }
    grid.lose_and_rebuild_registry();
    assert_eq!(orders(&grid.map()), orders(&given));
    assert_eq!(grid.settle().nodes.iter().filter(|node| node.drained).count(), 1);
}

#[test]
fn a_write_that_was_lost_on_its_way_is_not_sent_again_long_after() {
    let grid = grid();
    let (peers, data, is_first) = (grid.peers(), grid.data(500), AtomicBool::new(true));
    let block = leaf(&data, Packed::raw(data.clone()));
    grid.hold(Leg::Request, move |_, _: Write| is_first.swap(false, Relaxed));
    // The term ends, and the leader stays.
    grid.strike(&peers[11..], Blow::Kill);
    assert!(write(&grid, &peers[1], &block).is_err());
    grid.wait(Duration::from_secs(60));
    assert!(!is_offered(&grid, &peers[1], block.address));
}

#[test]
fn a_dead_former_does_not_keep_the_repair_of_an_unconfirmed_block_waiting() {
    let mut shape = Shape::default();
    shape.settings.rebuild_after = Duration::from_secs(1);
    let grid = SimGrid::new(7, shape);
    let data = grid.data(500);
    let peers = interrupt_write(&grid, &leaf(&data, Packed::raw(data.clone())), 4);
    grid.strike(&peers[1..2], Blow::PowerOff);
    // Less than one read of a silent holder would wait, which is how long every other repair there would wait too.
    grid.wait(Duration::from_secs(19));
    let status = grid.call(&peers[0], async |gateway| gateway.status().await).unwrap();
    assert_eq!(status.health, Health::Healthy);
}
