//! Backpressure, from the client to the disks: who waits for whom, and that no payload is sent twice.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use gridvault_api::{
    AdminCommand, AdmitOutcome, Answer, Deletion, Grant, NewBlock, Pace, QueryIntent, RequestId, Role, RootRequest,
    Serial, WriteIntent,
};
use gridvault_block::{Block, Compressed, Salt};
use gridvault_protocol::limits::Limits;
use gridvault_sim::{DiskFault, Hardware, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    control::Fence,
    leader::{Write, WriteRoot},
    peer::{Append, Checkpointing, Join},
};

fn leaves(grid: &SimGrid, count: usize) -> Vec<NewBlock> {
    let leaf = |data: bytes::Bytes| {
        let address = Block::leaf(data.clone()).address(Salt::default());
        NewBlock { address, children: Vec::new(), compressed: Compressed::raw(data) }
    };
    (0..count).map(|_| leaf(grid.data(100))).collect()
}

fn grid_whose_checkpoints_are_stuck() -> SimGrid {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    (shape.limits.log_backlog_bytes, shape.settings.checkpoint_after_bytes) = (32 << 10, 1 << 10);
    let grid = SimGrid::new(1, shape);
    grid.hold(Leg::Request, |_, _: Checkpointing| true);
    grid
}

fn writes_until_held_back(grid: &SimGrid, token: u32) -> usize {
    let grant = Grant { serial: Serial(token), role: Role::Append, ..Grant::founder() };
    let write = |blocks| grid.call_as(&grid.peers()[0], grant.clone(), async |it| it.write(blocks, Pace::Bulk).await);
    (0..1000).take_while(|_| write(leaves(grid, 8)).is_ok()).count()
}

#[test]
fn r19_a_token_that_fills_its_share_of_a_log_holds_back_no_other() {
    let grid = grid_whose_checkpoints_are_stuck();
    writes_until_held_back(&grid, 100);
    grid.assert_reached("a write that is held back for a checkpoint");
    grid.back_up("monday", &grid.data(2000));
    assert_eq!(writes_until_held_back(&grid, 100), 0);
}

#[test]
fn a_write_keeps_its_part_of_the_window_after_its_client_has_hung_up() {
    let grid = SimGrid::new(2, Shape::default());
    grid.hold(Leg::Reply, |_, _: Write| true);
    let (gateway, next) = (&grid.peers()[1], WriteIntent::of(&leaves(&grid, 1)));
    let write = grid.begin_write_at(gateway, leaves(&grid, 1));
    grid.wait(Duration::from_secs(2));
    write.abort();
    let admit = || grid.call(gateway, async |gateway| gateway.admit(next.clone()).await);
    assert_eq!(admit(), Ok(AdmitOutcome::Stalled));
    grid.let_go();
    assert_eq!(admit(), Ok(AdmitOutcome::Granted));
}

#[test]
fn a_leader_that_all_gateways_aim_at_bounds_its_queue_and_fails_no_write() {
    let grid = SimGrid::new(
        3,
        Shape { limits: Limits { write_window_bytes: 32 << 10, ..Limits::default() }, ..Shape::default() },
    );
    grid.hold(Leg::Reply, |_, _: Append| true);
    let writes: Vec<_> = grid.nodes().iter().map(|node| grid.begin_write_at(node, leaves(&grid, 16))).collect();
    grid.wait(Duration::from_millis(500));
    grid.assert_reached("a proposal beyond its token's share of the queue");
    grid.let_go();
    assert!(writes.into_iter().all(|write| grid.finish(write).is_ok()));
}

#[test]
fn a_batch_is_not_sent_again_to_a_peer_that_is_still_writing_it() {
    let (grid, sent) = (SimGrid::new(4, Shape::default()), Arc::new(AtomicUsize::new(0)));
    let counted = sent.clone();
    grid.hold(Leg::Request, move |_, append: Append| {
        counted.fetch_add(append.fragments.is_some().into(), Relaxed);
        false
    });
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Stalled);
    let write = grid.begin_write_at(&grid.peers()[0], leaves(&grid, 1));
    grid.wait(Duration::from_secs(18));
    grid.calm();
    grid.finish(write).unwrap();
    assert_eq!(sent.load(Relaxed), 12);
}

#[test]
fn r19_many_tokens_stop_at_the_limit_of_a_log_and_garbage_collection_does_not() {
    let grid = grid_whose_checkpoints_are_stuck();
    assert!((100..200).any(|token| writes_until_held_back(&grid, token) == 0), "the log grows without bound");
    let epoch = grid.epoch();
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait_for_map(|map| map.collection.epoch > epoch.next());
}

#[test]
fn a_client_is_told_which_homes_are_stalled_and_gets_its_other_answers() {
    let mut shape = Shape::default();
    shape.settings.slots_per_node = 6;
    let grid = SimGrid::new(3, shape);
    let (gateway, blocks) = (&grid.nodes()[0], leaves(&grid, 40));
    let (map, addresses) = (grid.map(), Vec::from_iter(blocks.iter().map(|block| block.address)));
    let prefix = map.supernode_of(&addresses[0]).unwrap().prefix;
    grid.hold(Leg::Reply, move |_, write: Write| write.leader.prefix == prefix);
    let _write = grid.begin_write_at(gateway, blocks[..1].to_vec());
    grid.wait(Duration::from_secs(2));
    let answers =
        grid.call(gateway, async |gateway| gateway.query(addresses.clone(), QueryIntent::Announce).await).unwrap();
    for (address, answer) in addresses.iter().zip(&answers) {
        assert_eq!(*answer, if prefix.contains(address) { Answer::Stalled } else { Answer::Missing });
    }
    assert!(answers.contains(&Answer::Missing));
}

#[test]
fn bundles_for_one_leader_wait_at_their_clients_however_many_gateways_they_come_through() {
    let limits = Limits { write_window_bytes: 32 << 10, ..Limits::default() };
    let grid = SimGrid::new(5, Shape { limits, ..Shape::default() });
    let (nodes, [first, second]) = (grid.nodes(), [(); 2].map(|()| leaves(&grid, 64)));
    let admit = |node, blocks| grid.call(node, async |gateway| gateway.admit(WriteIntent::of(blocks)).await);
    grid.hold(Leg::Reply, |_, _: Append| true);
    assert_eq!(admit(&nodes[1], &first), Ok(AdmitOutcome::Granted));
    let write = grid.begin_write_at(&nodes[1], first.clone());
    assert_eq!(admit(&nodes[2], &second), Ok(AdmitOutcome::Stalled));
    grid.let_go();
    grid.finish(write).unwrap();
    assert_eq!(admit(&nodes[2], &second), Ok(AdmitOutcome::Granted));
}

#[test]
fn after_a_failover_small_backups_go_ahead_of_the_large_writes_that_have_waited_with_them() {
    let limits = Limits { write_window_bytes: 128 << 10, ..Limits::default() };
    let grid = SimGrid::new(6, Shape { limits, hardware: Some(Hardware::HARD_DISK), ..Shape::default() });
    // A large write gives way for as long as the disk's commits warrant, so those must have been timed.
    for number in 0..16 {
        grid.back_up(&format!("earlier {number}"), &grid.data(100));
        grid.wait(Duration::from_millis(200));
    }
    let (peers, term) = (grid.peers(), grid.supernode().term);
    grid.hold(Leg::Request, |_, _: Join| true);
    grid.strike(&peers[5..6], ProcessFault::Kill);
    grid.wait_for_map(|map| map.supernodes.values().all(|supernode| supernode.term > term));
    let large = grid.begin_write_at(&peers[0], leaves(&grid, 64));
    grid.wait(Duration::from_millis(400));
    grid.let_go();
    grid.back_up("small", &grid.data(100));
    assert!(!large.is_finished());
    grid.finish(large).unwrap();
}

#[test]
fn a_root_that_has_waited_long_at_its_leader_is_still_kept_through_a_failover() {
    let grid = SimGrid::new(6, Shape::default());
    let (peers, root) = (grid.peers(), grid.back_up("old", &grid.data(100)));
    let request = RootRequest::new(RequestId([7; 16]), grid.epoch(), root.key.clone(), Deletion::of(&root));
    grid.delete("old");
    grid.hold(Leg::Request, |_, _: WriteRoot| true);
    let writing = grid.begin_root_at(&peers[1], request);
    grid.hold(Leg::Request, |_, _: Fence| true);
    grid.strike(&peers[5..6], ProcessFault::Kill);
    // While this waits for the dead peer, the leader refuses the root at once.
    let _stalled = grid.begin_back_up("stalled", &grid.data(100), Duration::ZERO);
    grid.wait(Duration::from_secs(3));
    grid.let_go();
    grid.hold(Leg::Request, |_, _: Fence| true);
    grid.wait(Duration::from_millis(200));
    grid.let_go();
    let outcome = grid.finish(writing);
    assert!(!outcome.as_ref().is_err_and(gridvault_api::Error::is_retryable), "{outcome:?}");
}

#[test]
fn a_gateway_that_hears_no_coordinator_does_not_wait_for_a_failover() {
    let grid = SimGrid::new(7, Shape::default());
    let peers = grid.peers();
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.wait(Duration::from_secs(3));
    grid.strike(&peers[..1], ProcessFault::Kill);
    let write = grid.begin_write_at(&peers[1], leaves(&grid, 1));
    grid.wait(Duration::from_millis(500));
    assert!(write.is_finished() && grid.finish(write).is_err());
}

#[test]
fn a_gateway_codes_a_crowds_bundles_for_a_crowded_leader_and_not_those_of_a_light_token() {
    let limits = Limits { write_window_bytes: 32 << 10, ..Limits::default() };
    let grid = SimGrid::new(8, Shape { limits, ..Shape::default() });
    let write = |token, blocks: Vec<NewBlock>| {
        let grant = Grant { serial: Serial(token), role: Role::Append, ..Grant::founder() };
        let written = grid.call_as(&grid.peers()[1], grant, async |gateway| {
            gateway.admit(WriteIntent::of(&blocks)).await?;
            gateway.write(blocks, Pace::Bulk).await
        });
        written.unwrap();
    };
    (0..6).for_each(|_| write(100, leaves(&grid, 64)));
    write(101, leaves(&grid, 16));
    assert_eq!(grid.times_reached("a bundle that its gateway codes"), 6);
}

#[test]
fn a_gateway_that_is_coding_one_bundle_leaves_the_next_to_its_leader() {
    let limits = Limits { write_window_bytes: 64 << 10, ..Limits::default() };
    let grid = SimGrid::new(9, Shape { limits, hardware: Some(Hardware::SHORT_OF_CPU), ..Shape::default() });
    let (gateway, bundles) = (&grid.peers()[1], [(); 2].map(|()| leaves(&grid, 128)));
    for blocks in &bundles {
        assert_eq!(grid.call(gateway, async |it| it.admit(WriteIntent::of(blocks)).await), Ok(AdmitOutcome::Granted));
    }
    for write in bundles.map(|blocks| grid.begin_write_at(gateway, blocks)) {
        grid.finish(write).unwrap();
    }
    assert_eq!(grid.times_reached("a bundle that its gateway codes"), 1);
}

#[test]
fn an_admitted_write_is_sent_once_to_a_leader_that_outlasts_a_failover() {
    for fault in [ProcessFault::Kill, ProcessFault::Freeze] {
        let limits = Limits { write_window_bytes: 32 << 10, ..Limits::default() };
        let (grid, sent) = (SimGrid::new(10, Shape { limits, ..Shape::default() }), Arc::new(AtomicUsize::new(0)));
        let (peers, blocks, counted) = (grid.peers(), leaves(&grid, 64), sent.clone());
        grid.hold(Leg::Request, move |_, _: Write| {
            counted.fetch_add(1, Relaxed);
            false
        });
        grid.call(&peers[1], async |gateway| gateway.admit(WriteIntent::of(&blocks)).await).unwrap();
        grid.strike(&peers[5..6], fault);
        let receipts = grid.finish(grid.begin_write_at(&peers[1], blocks)).unwrap();
        assert_eq!(sent.load(Relaxed), 1);
        grid.assert_reached("a write that is carried over into the next term");

        grid.strike(&[&peers[..1], &peers[6..8]].concat(), ProcessFault::Kill);
        let addresses = Vec::from_iter(receipts.iter().map(|receipt| receipt.address));
        grid.wait(Duration::from_secs(5));
        assert_eq!(grid.call(&peers[1], async |gateway| gateway.read(addresses, &|_| Ok(())).await).unwrap().len(), 64);
    }
}

#[test]
fn an_admitted_write_waits_at_its_leader_for_the_end_of_a_stalled_term_but_not_for_long() {
    for does_term_end in [true, false] {
        let limits = Limits { write_window_bytes: 32 << 10, ..Limits::default() };
        let (grid, sent) = (SimGrid::new(11, Shape { limits, ..Shape::default() }), Arc::new(AtomicUsize::new(0)));
        let (peers, blocks, counted) = (grid.peers(), leaves(&grid, 64), sent.clone());
        grid.hold(Leg::Request, move |_, write: Write| {
            counted.fetch_add(write.seat.is_some().into(), Relaxed);
            false
        });
        grid.call(&peers[1], async |gateway| gateway.admit(WriteIntent::of(&blocks)).await).unwrap();
        grid.hold(Leg::Request, |_, _: Fence| true);
        grid.strike(&peers[5..6], ProcessFault::Kill);
        let _stalled = grid.begin_write_at(&peers[2], leaves(&grid, 1));
        grid.wait(Duration::from_secs(2));
        let write = grid.begin_write_at(&peers[1], blocks);
        grid.wait(Duration::from_secs(1));
        assert!(sent.load(Relaxed) == 1 && !write.is_finished());
        if does_term_end {
            grid.let_go();
        }
        grid.wait(Duration::from_secs(5));
        assert!(write.is_finished());
        assert_eq!(grid.finish(write).is_ok(), does_term_end);
    }
}

#[test]
fn a_write_that_is_carried_over_keeps_each_blocks_own_fragments_and_is_durable_on_twelve_disks() {
    let mut shape = Shape::default();
    (shape.limits.write_window_bytes, shape.settings.slots_per_node) = (32 << 10, 12);
    let grid = SimGrid::new(12, shape);
    grid.wait_until_healthy();
    let (peers, prefix, mut blocks) = (grid.peers(), grid.supernode().prefix, leaves(&grid, 400));
    blocks.retain(|block| prefix.contains(&block.address));
    // The leader codes only the blocks that it does not have.
    grid.finish(grid.begin_write_at(&peers[1], blocks.iter().step_by(3).cloned().collect())).unwrap();
    grid.call(&peers[1], async |gateway| gateway.admit(WriteIntent::of(&blocks)).await).unwrap();
    grid.strike(&peers[5..6], ProcessFault::Kill);
    grid.finish(grid.begin_write_at(&peers[1], blocks.clone())).unwrap();
    grid.assert_reached("a write that is carried over into the next term");
    assert!(!grid.has_reached("a bundle that its gateway codes"));

    for block in blocks {
        assert_eq!(grid.slots_with_a_fragment_of(block.address), 12);
        let stored =
            grid.call(&peers[1], async |gateway| gateway.read(vec![block.address], &|_| Ok(())).await).unwrap();
        assert_eq!(stored[0].compressed, block.compressed);
    }
}

#[test]
fn a_gateway_that_has_found_itself_cut_off_keeps_no_later_client_and_serves_again_once_it_is_back() {
    let grid = SimGrid::new(7, Shape::default());
    let root = grid.back_up("kept", &grid.data(100));
    let (gateway, leaf) = (grid.peers().split_off(11), grid.first_leaf(&root));
    let query = || {
        grid.call(&gateway[0], async |gateway| {
            let began = tokio::time::Instant::now();
            Ok((gateway.query(vec![leaf], QueryIntent::Find).await.is_ok(), began.elapsed()))
        })
        .unwrap()
    };
    grid.isolate(&gateway);
    assert!(!query().0);
    for _ in 0..10 {
        let (is_served, took) = query();
        assert!(!is_served && took < Duration::from_secs(1), "it took {took:?}");
        grid.wait(Duration::from_secs(1));
    }
    grid.assert_reached("a call that a cut-off gateway gives up at once");
    grid.calm();
    grid.wait(Duration::from_secs(2));
    assert!(query().0);
}
