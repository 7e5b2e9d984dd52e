//! Scenarios about the way back: holders that do not answer, and blocks that move to be near each other.

use std::time::Duration;

use bytes::Bytes;
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::peer::{Fill, ReadFragments};

const QUIET: Duration = Duration::from_secs(20);

/// Eight streams that were backed up together, night after night, so that every container has a little of each.
fn interleaved() -> (SimGrid, Vec<(String, Bytes)>) {
    let mut shape = Shape { nodes: 13, ..Shape::default() };
    (shape.settings.container_bytes, shape.settings.regroup_after) = (8 << 10, QUIET);
    let grid = SimGrid::new(7, shape);
    let mut streams: Vec<_> = (0..8).map(|number| (format!("host-{number}"), Bytes::new())).collect();
    for _night in 0..8 {
        for (name, content) in &mut streams {
            *content = [content.clone(), grid.data(1000)].concat().into();
            grid.back_up(name, content);
        }
    }
    (grid, streams)
}

/// How many containers the origins of a container overlap with, at the most.
fn depth(grid: &SimGrid) -> usize {
    let state = grid.durable_copy(&grid.peers()[0]).state(grid.supernode().prefix).unwrap().unwrap();
    let spans: Vec<_> = state.index.containers().values().map(|it| it.first_origin..it.last_origin).collect();
    spans.iter().map(|span| spans.iter().filter(|other| other.contains(&span.start)).count()).max().unwrap()
}

fn assert_restorable(grid: &SimGrid, streams: &[(String, Bytes)]) {
    streams.iter().for_each(|(name, content)| assert_eq!(grid.restore(name).as_ref(), Ok(content), "{name}"));
}

#[test]
fn a_quiet_grid_brings_each_streams_blocks_together_and_then_rests() {
    let (grid, streams) = interleaved();
    let containers = || grid.durable_copy(&grid.peers()[0]).containers(grid.supernode().prefix);
    let before = depth(&grid);
    assert!(!grid.has_reached("regrouped containers"), "it did not wait for the backups to end");

    grid.watch_fragments(2 * QUIET);
    grid.assert_reached("regrouped containers");
    assert!(depth(&grid) * 2 <= before, "from {before} deep to {}", depth(&grid));
    let settled = containers();
    grid.wait(2 * QUIET);
    assert_eq!(containers(), settled);
    assert_restorable(&grid, &streams);
}

#[test]
fn a_grid_is_not_settled_until_it_has_regrouped_and_deleted_the_sources() {
    let (grid, _) = interleaved();
    let is_settled = || grid.call(&grid.peers()[0], async |gateway| gateway.status().await).unwrap().settled;
    let containers = || grid.durable_copy(&grid.peers()[0]).containers(grid.supernode().prefix);
    grid.settle();
    grid.hold(Leg::Reply, |_, _: Fill| true);
    grid.wait(3 * QUIET);
    assert!(!is_settled() && !grid.has_reached("regrouped containers"));

    grid.let_go();
    while !is_settled() {}
    let settled = containers();
    grid.assert_reached("regrouped containers");
    grid.wait(2 * QUIET);
    assert_eq!(containers(), settled);
}

#[test]
fn a_regrouping_that_is_cut_short_loses_nothing() {
    for strike_all in [false, true] {
        let (grid, streams) = interleaved();
        // The first of the new containers are in the chain, and the next is written but is not.
        grid.hold(Leg::Reply, |_, fill: Fill| fill.wanted.first().is_some_and(|first| first.from.origin.0 > 1 << 31));
        grid.watch_fragments(2 * QUIET);
        assert!(grid.has_reached("a rewritten container") && !grid.has_reached("regrouped containers"));
        assert_restorable(&grid, &streams);

        grid.strike(&if strike_all { grid.nodes() } else { grid.peers()[..1].to_vec() }, ProcessFault::PowerOff);
        grid.calm();
        grid.wait(2 * QUIET);
        grid.collect();
        grid.strike(&grid.peers()[..3], ProcessFault::Kill);
        assert_restorable(&grid, &streams);
    }
}

#[test]
fn a_read_does_not_wait_for_three_holders_that_never_answer() {
    let grid = SimGrid::new(7, Shape::default());
    let root = grid.back_up("monday", &grid.data(5000));
    let (map, supernode) = (grid.map(), grid.supernode());
    let stuck: Vec<_> = supernode.slots[..3].iter().map(|slot| slot.owner).collect();
    let gateway = &map.nodes[&supernode.slots[11].owner.node].info.name;
    grid.hold(Leg::Request, move |_, read: ReadFragments| stuck.contains(&read.holder));

    // Far less than the time after which a holder is given up.
    let read = async |gateway: &dyn gridvault_api::Gateway| {
        Ok(tokio::time::timeout(Duration::from_secs(1), gateway.read(vec![root.address])).await)
    };
    assert!(matches!(grid.call(gateway, read), Ok(Ok(Ok(_)))));
    grid.assert_reached("a hedged read");
}

#[test]
fn a_read_does_not_wait_for_a_frozen_leader_to_be_given_up() {
    let grid = SimGrid::new(7, Shape::default());
    let root = grid.back_up("monday", &grid.data(5000));
    let (map, (leader, _)) = (grid.map(), grid.supernode().leader().unwrap());
    let leader = map.nodes[&leader].info.name.clone();
    let gateway = grid.nodes().into_iter().find(|node| *node != leader).unwrap();
    grid.strike(&[leader], ProcessFault::Freeze);

    // Less than it takes anybody to give a node up.
    let read = async |gateway: &dyn gridvault_api::Gateway| {
        Ok(tokio::time::timeout(Duration::from_millis(800), gateway.read(vec![root.address])).await)
    };
    assert!(matches!(grid.call(&gateway, read), Ok(Ok(Ok(_)))));
    grid.assert_reached("a hedged search");
}

#[test]
fn a_gateway_reserves_memory_for_a_reply_and_fetches_nothing_without_it() {
    let grid = SimGrid::new(7, Shape::default());
    let (top, node) = (grid.back_up("ledger", &grid.data(3000)).address, &grid.peers()[0]);
    let read = |room: usize| {
        let reserve = move |bytes| if bytes <= room { Ok(()) } else { Err(gridvault_api::Error::Overloaded) };
        grid.call(node, async |gateway| gateway.read_within(vec![top; 10], &reserve).await)
    };
    let bytes =
        read(usize::MAX).unwrap().iter().map(|block| block.compressed.bytes.len() + 32 * block.children.len()).sum();
    assert_eq!(read(bytes), Err(gridvault_api::Error::Overloaded));
}
