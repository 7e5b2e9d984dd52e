//! What one token can make a leader hold, compute or log.

use bytes::Bytes;
use gridvault_api::{
    Answer, Error, Key, MAX_ADDRESSES, MAX_READ_BYTES, NewBlock, QueryIntent, RequestId, Retention, RootRequest,
};
use gridvault_block::{Block, Codec, Compressed, Epoch, MAX_CHILDREN, Receipt, Salt};
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    leader::Locate,
    peer::{Append, Find},
};
use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

fn block(data: Bytes, children: Vec<Receipt>) -> NewBlock {
    let described = children.iter().map(Receipt::child).collect();
    let address = Block { children: described, data: data.clone() }.address(Salt::default());
    NewBlock { address, children, compressed: Compressed::raw(data) }
}

fn write(grid: &SimGrid, blocks: Vec<NewBlock>) -> Result<Vec<Receipt>, Error> {
    grid.finish(grid.begin_write_at(&grid.peers()[5], blocks))
}

#[test]
fn a_read_of_wide_pointer_blocks_is_located_in_replies_no_larger_than_its_own() {
    let grid = SimGrid::new(1, Shape::default());
    let (leaf, peers) = (block(grid.data(1), Vec::new()), grid.peers());
    let receipt = write(&grid, vec![leaf.clone()]).unwrap()[0];
    let wide = write(&grid, vec![block(Bytes::new(), vec![receipt; MAX_CHILDREN])]).unwrap()[0].address;
    let read = |addresses| grid.finish(grid.begin_read_at(&peers[5], addresses)).unwrap();
    for has_leader in [true, false] {
        if !has_leader {
            grid.strike(&[grid.coordinators(), peers[..1].to_vec()].concat(), ProcessFault::Kill);
        }
        let replied = || grid.bytes_replied::<Locate>() + grid.bytes_replied::<Find>();
        let before = replied();
        assert!(read(vec![wide; 512]).len() > 100);
        assert!(replied() - before < MAX_READ_BYTES as u64 * 5 / 4, "{}", replied() - before);
        let widths = read(vec![wide, leaf.address, wide, wide]).into_iter().map(|block| block.children.len());
        assert_eq!(Vec::from_iter(widths), [MAX_CHILDREN, 0, MAX_CHILDREN, MAX_CHILDREN]);
    }
}

#[test]
fn reads_through_every_gateway_leave_a_leader_with_a_bounded_amount_to_send() {
    let grid = SimGrid::new(1, Shape::default());
    let leaf = block(grid.data(1), Vec::new());
    let receipt = write(&grid, vec![leaf.clone()]).unwrap()[0];
    let wide = write(&grid, vec![block(Bytes::new(), vec![receipt; MAX_CHILDREN])]).unwrap()[0].address;
    let (peers, before) = (grid.peers(), grid.bytes_replied::<Locate>());
    grid.hold(Leg::Reply, move |_, locate: Locate| locate.addresses[0] == wide);
    // A gateway lets only one such read begin at a time. Its reply is still unsent when the gateway gives up.
    for _ in 0..4 {
        let reads = Vec::from_iter(peers[1..].iter().map(|node| grid.begin_read_at(node, vec![wide; 512])));
        grid.wait(Duration::from_secs(5));
        reads.iter().for_each(|read| read.abort());
    }
    let held_mib = (grid.bytes_replied::<Locate>() - before) >> 20;
    assert!((100..=128).contains(&held_mib), "{held_mib}");
    grid.finish(grid.begin_read_at(&peers[5], vec![leaf.address])).unwrap();
    grid.let_go();
    assert!(grid.finish(grid.begin_read_at(&peers[5], vec![wide; 512])).unwrap().len() > 100);
}

#[test]
fn a_root_request_whose_client_has_hung_up_is_not_sent_again() {
    let grid = SimGrid::new(1, Shape::default());
    let receipt = write(&grid, vec![block(grid.data(1), Vec::new())]).unwrap()[0];
    // The first attempt fails as this leader is replaced, and a second would reach the next.
    for (id, is_awaited) in [(1, false), (2, true)] {
        grid.wait_until_healthy();
        let (peers, key) = (grid.peers(), format!("key-{id}").parse::<Key>().unwrap());
        let gateway = &peers[5];
        let request = RootRequest::new(RequestId([id; 16]), receipt.epoch, key.clone(), Retention::of(receipt));
        grid.strike(&peers[..1], ProcessFault::Kill);
        let made = grid.call(gateway, async |gateway| gateway.commit(Vec::new(), request, &|| is_awaited).await);
        grid.calm();
        grid.wait_until_healthy();
        let found = grid.call(gateway, async |gateway| gateway.look_up(key, None).await);
        assert_eq!((made.is_ok(), found.is_ok()), (is_awaited, is_awaited), "{made:?}, {found:?}");
    }
}

#[test]
fn a_block_that_is_slow_to_decode_or_is_not_one_frame_is_refused() {
    let grid = SimGrid::new(2, Shape::default());
    let frame = |runs: u32, length: u32| {
        let run = |left| [&(length << 3 | 2 | u32::from(left == 0)).to_le_bytes()[..3], b"a"].concat();
        [vec![0x28, 0xb5, 0x2f, 0xfd, 0, 0x50], (0..runs).rev().flat_map(run).collect()].concat()
    };
    let write = |bytes: Vec<u8>| {
        let compressed = Compressed { codec: Codec::Zstd, data_bytes: 1000, bytes: bytes.into() };
        write(&grid, vec![NewBlock { compressed, ..block(vec![b'a'; 1000].into(), Vec::new()) }])
    };
    for bytes in [frame(1000, 1), frame(1, 500).repeat(2)] {
        assert!(matches!(write(bytes), Err(Error::Invalid(_))));
    }
    write(frame(1, 1000)).unwrap();
}

/// A grid with condemned leaves, and the bytes of all the manifests that one of its peers is sent from now on.
fn grid_with_condemned_leaves() -> (SimGrid, [NewBlock; 2], Arc<AtomicUsize>) {
    let mut shape = Shape { nodes: 12, disk_bytes: 8 << 20, ..Shape::default() };
    shape.settings.epoch_every = Duration::from_secs(60);
    let grid = SimGrid::new(3, shape);
    let leaves = [(); 2].map(|()| block(grid.data(10), Vec::new()));
    let written = write(&grid, leaves.to_vec()).unwrap()[0].epoch;
    grid.wait_for_map(|map| map.collection.epoch >= Epoch(written.0 + 3));
    grid.wait(Duration::from_secs(5));
    let (logged, peer) = (Arc::new(AtomicUsize::new(0)), grid.peers()[1].clone());
    let counted = logged.clone();
    grid.hold(Leg::Request, move |to, append: Append| {
        counted.fetch_add(if to == peer { append.manifest.len() } else { 0 }, Relaxed);
        false
    });
    (grid, leaves, logged)
}

#[test]
fn r13_a_block_is_touched_once_however_often_a_call_names_it() {
    let (grid, [queried, written], logged) = grid_with_condemned_leaves();
    let hits = grid
        .call(&grid.peers()[5], async |it| it.query(vec![queried.address; MAX_ADDRESSES], QueryIntent::Find).await)
        .unwrap();
    assert!(hits.iter().all(|hit| hit.receipt().is_some()));
    assert_eq!(write(&grid, vec![written; MAX_ADDRESSES]).unwrap().len(), MAX_ADDRESSES);
    assert!((64..1000).contains(&logged.load(Relaxed)), "{logged:?}");
}

#[test]
fn r13_a_full_disk_logs_nothing_to_save_a_condemned_leaf() {
    let (grid, [leaf, _], _) = grid_with_condemned_leaves();
    grid.inject_disk_fault(&grid.nodes(), DiskFault::Crowded(40_000));
    while write(&grid, vec![block(grid.data(10), Vec::new())]) != Err(Error::Full) {}
    let query =
        || grid.call(&grid.peers()[5], async |it| it.query(vec![leaf.address], QueryIntent::Find).await).unwrap()[0];
    assert_eq!((query(), write(&grid, vec![leaf.clone()])), (Answer::Missing, Err(Error::Full)));
    grid.calm();
    while write(&grid, vec![block(grid.data(10), Vec::new())]).is_err() {
        grid.wait(Duration::from_secs(1));
    }
    assert!(query().receipt().is_some());
}
