//! Messages and files that no sound process makes. Most of these began as findings of `scripts/check/fuzz`.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_api::{AdminCommand, NewBlock, Pace, RequestId, Retention, RootRequest};
use gridvault_block::{Address, Compressed, Domain, Height, Receipt, Salt, Subtree};
use gridvault_node::{Node, NodeConfig, inspect::Inspector};
use gridvault_platform::{Files, Network};
use gridvault_protocol::{
    checkpoint::Checkpoint,
    frame,
    limits::MAX_MANIFEST_BYTES,
    manifest::{ContainerId, Link},
    map::{Holder, NodeId, NodeInfo, Position, Settings, Term},
    prefix::Prefix,
};
use gridvault_sim::{
    Shape, SimGrid,
    world::{Process, SimDisk, World},
};
use gridvault_wire::{
    Fault, ask,
    control::{Prepare, Probe},
    peer::{Append, Fill, Fragments, Shard, Urgency},
};

const LOG: &str = "chains/p/log";
const TIMEOUT: Duration = Duration::from_secs(60);

fn empty_disk() -> Arc<dyn Files> {
    SimDisk::new(&World::new(0), "disk".into(), u64::MAX).durable_copy()
}

/// A log of batches with these numbers, each padded with so many bytes.
fn log(batches: &[(u64, usize)]) -> Vec<u8> {
    let (mut log, mut previous) = (frame::encode(&None::<Checkpoint>), Position::default());
    for &(number, padding) in batches {
        let position = Position { term: Term(1), number };
        frame::append(&mut log, &(Link { position, previous }, Bytes::from(vec![7; padding])));
        previous = position;
    }
    log
}

#[tokio::test]
async fn files_of_absurd_lengths_are_read_as_far_as_they_are_whole() {
    let files = empty_disk();
    files.write(LOG, 0, &log(&[(1, 700_000), (2, 700_000), (3, 9 << 20), (4, 0)])).unwrap();
    // As postcard has it: one edit, which writes three bytes at the start of the map, and the end of its group.
    let group = [frame::encode(&(0u8, 0u8, 1u8, 0u64, "map")), frame::encode(&2u8)].concat();
    files.write("journal/0", 0, &group).unwrap();
    for name in [LOG, "map", "identity", "journal/0"] {
        files.set_length(name, 1 << 60).unwrap();
    }
    let inspector = Inspector::open(files.clone()).unwrap();
    assert_eq!((inspector.last(Prefix::ALL).number, inspector.saved_map(), inspector.id()), (4, None, None));
    assert_eq!(Inspector::recover(files.clone()).unwrap().last(Prefix::ALL).number, 4);
    assert_eq!(files.read("map", 0, 3).unwrap(), b"map", "what the journal had committed was not replayed");
    assert!(files.read("journal/0", 0, 1).is_err(), "the journal was not emptied");
}

#[tokio::test]
async fn a_journal_cannot_make_files_of_absurd_lengths() {
    let files = empty_disk();
    // As postcard has it: one edit, which sets the length of the map, and the end of its group.
    files.write("journal/0", 0, &[frame::encode(&(0u8, 1u8, 1u8, 1u64 << 63)), frame::encode(&2u8)].concat()).unwrap();
    assert!(Inspector::recover(files).is_err_and(|error| error.to_string().starts_with("map cannot be")));
}

#[tokio::test]
async fn a_log_ends_where_its_positions_stop_rising() {
    let files = empty_disk();
    files.write(LOG, 0, &log(&[(1, 0), (2, 0), (1, 0), (3, 0)])).unwrap();
    assert_eq!(Inspector::open(files).unwrap().last(Prefix::ALL).number, 2);
}

/// Starts a node called "node", in no grid, on a disk with what `prepare` has put there.
async fn lone_node(prepare: impl FnOnce(&dyn Files)) -> (Arc<dyn Network>, Arc<dyn Files>) {
    let world = World::new(0);
    let process = Process::new(&world, "node");
    let disk = SimDisk::new(&world, "disk".into(), 1 << 30);
    disk.init_if_empty(|| 1);
    let files = disk.mount(&process).files();
    prepare(&*files);
    let [name, peer_endpoint, gateway_endpoint, host, rack] = ["node"; 5].map(String::from);
    let info = NodeInfo { name, peer_endpoint, gateway_endpoint, host, rack };
    let config = NodeConfig {
        info,
        program: Default::default(),
        coordinators: Vec::new(),
        disk_capacity_bytes: None,
        limits: Default::default(),
        secret: None,
    };
    let node = Node::recover(config, process.platform(), vec![disk.drive(&process)]).await.unwrap();
    node.join().await;
    world.wires.listen(&process, node);
    (process.platform().network, files)
}

#[tokio::test(start_paused = true)]
async fn a_promised_generation_is_read_from_either_copy_and_else_written_anew() {
    let mut map = std::thread::spawn(|| SimGrid::new(7, Shape::default()).map()).join().unwrap();
    // A node that has promised generation 5 takes no other first map.
    Arc::make_mut(&mut map).lineage.rebuilt = 5;
    let whole = frame::encode_twice(&5u64);
    let (rotten, length) = ([&[0xff], &whole[1..]].concat(), whole.len() as u64);
    for (bytes, length, before) in [(&rotten, length, 5), (&rotten, length - 1, 0), (&whole, 400 << 20, 0)] {
        let prepare = |files: &dyn Files| {
            files.write("generation", 0, bytes).and_then(|()| files.set_length("generation", length)).unwrap();
        };
        let (network, files) = lone_node(prepare).await;
        ask(&*network, "node", &Probe { map: Some(map.clone()), ..Probe::default() }, TIMEOUT).await.unwrap();
        assert_eq!(ask(&*network, "node", &Prepare { generation: 7 }, TIMEOUT).await.unwrap().promised, before);
        assert_eq!(files.read("generation", 0, 1000).unwrap(), frame::encode_twice(&7u64));
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_refuses_places_that_no_container_has() {
    let (network, files) = lone_node(|_| {}).await;
    let holder = Holder { node: NodeId(0), disk: Inspector::open(files).unwrap().id().unwrap() };
    let container = ContainerId::default();
    for (slot, offset) in [(0, u32::MAX), (12, 0)] {
        let shard = Shard { holder, prefix: Prefix::ALL, term: Term(1), slot };
        let (urgency, (wanted, recoded, absent, last_resorts)) = (Urgency::Normal, Default::default());
        let mut fill = Fill {
            shard,
            container,
            length: offset,
            parity_four: 0,
            wanted,
            recoded,
            urgency,
            absent,
            last_resorts,
            takes_over: Vec::new(),
        };
        assert!(matches!(ask(&*network, "node", &fill, TIMEOUT).await, Err(Fault::Malformed(_))));
        (fill.length, fill.recoded.row) = (3, "four".into());
        assert!(matches!(ask(&*network, "node", &fill, TIMEOUT).await, Err(Fault::Malformed(_))));
        let manifest = frame::encode(&Link { position: Position::default(), previous: Position::default() }).into();
        let append = Append {
            shard,
            manifest,
            fragments: Some(Fragments { container, offset, bytes: Bytes::new() }),
            pace: Pace::Prompt,
        };
        assert!(matches!(ask(&*network, "node", &append, TIMEOUT).await, Err(Fault::Malformed(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn r19_a_peer_refuses_just_the_manifests_that_it_could_not_read_back() {
    let (network, files) = lone_node(|_| {}).await;
    let holder = Holder { node: NodeId(0), disk: Inspector::open(files).unwrap().id().unwrap() };
    let shard = Shard { holder, prefix: Prefix::ALL, term: Term(1), slot: 0 };
    let (header_bytes, some_padding) = (log(&[]).len(), 16 << 20);
    let overhead_bytes = log(&[(1, some_padding)]).len() - header_bytes - some_padding;
    for (manifest_bytes, fits) in [(MAX_MANIFEST_BYTES, true), (MAX_MANIFEST_BYTES + 1, false)] {
        let (file, files) = (Bytes::from(log(&[(1, manifest_bytes - overhead_bytes)])), empty_disk());
        files.write(LOG, 0, &file).unwrap();
        assert_eq!(Inspector::open(files).unwrap().last(Prefix::ALL).number, u64::from(fits));
        let append = Append { shard, manifest: file.slice(header_bytes..), fragments: None, pace: Pace::Prompt };
        // The node is in no grid, so it turns away even a manifest that fits, but for another reason.
        assert_eq!(matches!(ask(&*network, "node", &append, TIMEOUT).await, Err(Fault::Malformed(_))), !fits);
    }
}

fn root_request(key: &str, receipt: Receipt) -> RootRequest {
    let (id, key, epoch) = (RequestId([0; 16]), key.parse().unwrap(), receipt.epoch);
    let retain = Retention::of(receipt);
    RootRequest::new(id, epoch, key, retain)
}

#[test]
fn a_root_on_a_block_that_was_never_stored_stops_collection_only_for_a_while_and_the_status_says_so() {
    let grid = SimGrid::new(7, Shape::default());
    // The blocks of a small tree would be asked about one by one, and the root refused.
    let (gateway, subtree) = (&grid.nodes()[0], Subtree { height: Height(1), bytes: 4 << 20 });
    let forged = grid.map().receipt_key.sign(Address([7; 32]), Domain::SHARED, subtree, grid.epoch());
    let broken = grid.finish(grid.begin_root_at(gateway, root_request("forged", forged))).unwrap().unwrap();
    grid.execute(AdminCommand::Collect { audit: false });
    grid.wait(Duration::from_secs(10));
    let status = grid.call(gateway, async |gateway| gateway.status().await).unwrap();
    assert_eq!((status.collection.audit_failed, status.epoch), (true, forged.epoch.next()));
    let monday = grid.back_up("monday", &grid.data(100));

    // R18: after the second abort, rounds recount.
    grid.expect_losses(true);
    grid.wait(Duration::from_secs(600));
    let status = grid.wait_for_status(|status| status.epoch >= gridvault_block::Epoch(forged.epoch.0 + 5));
    assert!(status.lacks_abandoned_blocks && !status.collection.audit_failed);
    assert_eq!(status.health, gridvault_api::Health::Unavailable);
    assert_ne!(grid.check_trees(std::slice::from_ref(&broken)), [gridvault_client::Wholeness::Whole]);
    let deletion =
        RootRequest::new(RequestId([1; 16]), grid.epoch(), broken.key, gridvault_api::Deletion::Only(broken.version));
    grid.finish(grid.begin_root_at(gateway, deletion)).unwrap();
    grid.collect();
    let status = grid.carry_out(AdminCommand::Collect { audit: true });
    assert!(!status.lacks_abandoned_blocks && !status.collection.audit_failed);
    assert_eq!((grid.read(&monday), status.blocks), (Ok(()), 1));
}

#[test]
fn a_client_that_describes_more_bytes_than_can_be_counted_harms_no_status() {
    let shape = Shape::default();
    let grid = SimGrid::new(7, Shape { settings: Settings { slots_per_node: 3, ..shape.settings }, ..shape });
    let status = grid.call(&grid.nodes()[0], async |gateway| {
        let mut children = Vec::<Receipt>::new();
        for _ in 0..8 {
            let described: Vec<_> = children.iter().map(Receipt::child).collect();
            let (address, compressed) = (Address::of(Salt::default(), &described, b"x"), Compressed::raw("x".into()));
            children = gateway.write(vec![NewBlock { address, children, compressed }], Pace::Prompt).await?.repeat(512);
        }
        let receipt = children[0];
        assert_eq!(receipt.subtree.bytes, 1 << 63);
        for key in 0..16 {
            gateway.commit(Vec::new(), root_request(&key.to_string(), receipt), &|| true).await?;
        }
        gateway.status().await
    });
    assert_eq!(status.unwrap().logical_bytes, u64::MAX);
}
