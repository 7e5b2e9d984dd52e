//! Scenarios about the way back: holders that do not answer, and blocks that stay near each other.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::AdminCommand;
use gridvault_block::Address;
use gridvault_protocol::manifest::ContainerId;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{Fill, ReadFragments};

/// Backups whose small containers are due to be merged at the next garbage collection, after every other backup has
/// been deleted.
fn half_deleted() -> (SimGrid, Vec<(String, Bytes)>) {
    let mut shape = Shape { nodes: 13, ..Shape::default() };
    shape.settings.container_bytes = 8 << 10;
    let grid = SimGrid::new(7, shape);
    let mut streams = Vec::new();
    for number in 0..16 {
        let (name, content) = (format!("host-{number}"), grid.data(3000));
        grid.back_up(&name, &content);
        match number % 2 {
            0 => streams.push((name, content)),
            _ => grid.delete(&name),
        }
    }
    (grid, streams)
}

/// The blocks of each container, in the order in which they lie. Those without data are never read, and are left out.
fn layout(grid: &SimGrid) -> Vec<(ContainerId, Vec<Address>)> {
    let copy = grid.durable_copy(&grid.peers()[0]);
    let mut places = Vec::new();
    for prefix in grid.map().supernodes.keys() {
        let state = copy.state(*prefix).unwrap().unwrap();
        let blocks = state.index.range(..).filter(|(_, it)| it.location.payload.compressed_bytes > 0);
        places.extend(blocks.map(|(address, it)| (it.location.container, *prefix, it.location.order(), address)));
    }
    places.sort();
    let containers = places.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1));
    containers.map(|blocks| (blocks[0].0, blocks.iter().map(|place| place.3).collect())).collect()
}

/// Of each container of `before`, the blocks that now share a container lie in one run, and in the same order.
fn assert_order_is_kept(before: &[(ContainerId, Vec<Address>)], after: &[(ContainerId, Vec<Address>)]) {
    assert!(after.iter().any(|(id, _)| before.iter().all(|(old, _)| old != id)), "nothing was rewritten");
    for ((_, old), (_, new)) in before.iter().flat_map(|old| after.iter().map(move |new| (old, new))) {
        let moved: Vec<_> = old.iter().copied().filter(|address| new.contains(address)).collect();
        assert!(moved.is_empty() || new.windows(moved.len()).any(|run| run == moved));
    }
}

fn assert_restorable(grid: &SimGrid, streams: &[(String, Bytes)]) {
    streams.iter().for_each(|(name, content)| assert_eq!(grid.restore(name).as_ref(), Ok(content), "{name}"));
}

#[test]
fn compaction_keeps_blocks_in_the_order_in_which_they_were_written_and_then_rests() {
    let (grid, streams) = half_deleted();
    let before = layout(&grid);
    grid.collect();
    let after = layout(&grid);
    assert_order_is_kept(&before, &after);
    grid.watch_fragments(Duration::from_secs(40));
    assert_eq!(layout(&grid), after);
    assert_restorable(&grid, &streams);
}

#[test]
fn a_split_keeps_blocks_in_the_order_in_which_they_were_written() {
    let mut shape = Shape { nodes: 12, ..Shape::default() };
    shape.settings.split_at_bytes = 60_000;
    let grid = SimGrid::new(7, shape);
    grid.back_up("monday", &grid.data(20_000));
    let before = layout(&grid);
    grid.back_up("tuesday", &grid.data(60_000));
    grid.wait(Duration::from_secs(60));
    assert!(grid.map().supernodes.len() > 1);
    assert_order_is_kept(&before, &layout(&grid));
}

/// Has garbage collected, and holds the compaction that follows when its first container is written but not recorded.
fn stall_compaction(grid: &SimGrid) {
    grid.hold(Leg::Reply, |_, _: Fill| true);
    grid.execute(AdminCommand::Collect { audit: false });
    grid.watch_fragments(Duration::from_secs(40));
    assert!(!grid.has_reached("a rewritten container"));
}

#[test]
fn a_grid_is_not_settled_until_it_has_compacted_and_deleted_the_sources() {
    let (grid, _) = half_deleted();
    let is_settled = || grid.call(&grid.peers()[0], async |gateway| gateway.status().await).unwrap().settled;
    let containers = || grid.durable_copy(&grid.peers()[0]).containers(grid.supernode().prefix);
    grid.settle();
    stall_compaction(&grid);
    assert!(!is_settled());

    grid.let_go();
    while !is_settled() {}
    let settled = containers();
    grid.assert_reached("a rewritten container");
    grid.wait(Duration::from_secs(40));
    assert_eq!(containers(), settled);
}

#[test]
fn a_compaction_that_is_cut_short_loses_nothing() {
    for strike_all in [false, true] {
        let (grid, streams) = half_deleted();
        stall_compaction(&grid);
        assert_restorable(&grid, &streams);

        grid.strike(&if strike_all { grid.nodes() } else { grid.peers()[..1].to_vec() }, ProcessFault::PowerOff);
        grid.calm();
        grid.wait(Duration::from_secs(40));
        grid.collect();
        grid.assert_reached("a rewritten container");
        grid.strike(&grid.peers()[..3], ProcessFault::Kill);
        assert_restorable(&grid, &streams);
    }
}

#[test]
fn a_read_does_not_wait_for_three_holders_that_never_answer() {
    let grid = SimGrid::new(7, Shape::default());
    let leaf = grid.first_leaf(&grid.back_up("monday", &grid.data(5000)));
    let (map, supernode) = (grid.map(), grid.supernode());
    let stuck: Vec<_> = supernode.slots[..3].iter().map(|slot| slot.owner).collect();
    let gateway = &map.nodes[&supernode.slots[11].owner.node].info.name;
    grid.hold(Leg::Request, move |_, read: ReadFragments| stuck.contains(&read.holder));

    // Far less than the time after which a holder is given up.
    let read = async |gateway: &dyn gridvault_api::Gateway| {
        Ok(tokio::time::timeout(Duration::from_secs(1), gateway.read(vec![leaf], &|_| Ok(()))).await)
    };
    assert!(matches!(grid.call(gateway, read), Ok(Ok(Ok(_)))));
    grid.assert_reached("a hedged read");
}

#[test]
fn a_read_does_not_wait_for_a_frozen_leader_to_be_given_up() {
    let grid = SimGrid::new(7, Shape::default());
    let leaf = grid.first_leaf(&grid.back_up("monday", &grid.data(5000)));
    let (map, (leader, _)) = (grid.map(), grid.supernode().leader().unwrap());
    let leader = map.nodes[&leader].info.name.clone();
    let gateway = grid.nodes().into_iter().find(|node| *node != leader).unwrap();
    grid.strike(&[leader], ProcessFault::Freeze);

    // Less than it takes anybody to give a node up.
    let read = async |gateway: &dyn gridvault_api::Gateway| {
        Ok(tokio::time::timeout(Duration::from_millis(800), gateway.read(vec![leaf], &|_| Ok(()))).await)
    };
    assert!(matches!(grid.call(&gateway, read), Ok(Ok(Ok(_)))));
    grid.assert_reached("a hedged search");
}

#[test]
fn a_streams_pointer_block_is_read_without_any_fragment() {
    let grid = SimGrid::new(7, Shape::default());
    let (root, peers) = (grid.back_up("monday", &grid.data(5000)), grid.peers());
    grid.hold(Leg::Request, |_, _: ReadFragments| true);
    let read = || {
        let block = grid.finish(grid.begin_read_at(&peers[5], vec![root.address])).unwrap().remove(0);
        assert!(!block.verify(root.salt, root.address).unwrap().children.is_empty());
    };
    read();
    grid.strike(&[grid.coordinators(), peers[..1].to_vec()].concat(), ProcessFault::Kill);
    read();
}

#[test]
fn a_gateway_reserves_memory_for_a_reply_and_fetches_nothing_without_it() {
    let grid = SimGrid::new(7, Shape::default());
    let (top, node) = (grid.back_up("ledger", &grid.data(3000)).address, &grid.peers()[0]);
    let read = |room: usize| {
        let reserve = move |bytes| if bytes <= room { Ok(()) } else { Err(gridvault_api::Error::Overloaded) };
        grid.call(node, async |gateway| gateway.read(vec![top; 10], &reserve).await)
    };
    let bytes =
        read(usize::MAX).unwrap().iter().map(|block| block.compressed.bytes.len() + 32 * block.children.len()).sum();
    assert_eq!(read(bytes), Err(gridvault_api::Error::Overloaded));
}
