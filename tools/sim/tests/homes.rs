//! Scenarios of clients that choose the homes of their blocks.

use std::time::Duration;

use bytes::Bytes;
use gridvault_api::{Answer, Error, NewBlock, Pace, QueryIntent};
use gridvault_block::{Address, Compressed, Home, Receipt, Salt};
use gridvault_sim::{ProcessFault, Shape, SimGrid, WideTree};

fn block(home: Home, data: &'static str, children: &[Receipt]) -> NewBlock {
    let described: Vec<_> = children.iter().map(Receipt::child).collect();
    let address = Address::of(Salt::default(), &described, data.as_bytes()).at(home);
    NewBlock { address, children: children.to_vec(), compressed: Compressed::raw(Bytes::from(data)) }
}

#[test]
fn r2_the_same_content_at_another_home_is_another_block() {
    let grid = SimGrid::new(7, Shape::default());
    let (here, there, node) = (Home([0, 1]), Home([0, 2]), &grid.peers()[0]);
    let write = |block| grid.call(node, async |gateway| gateway.write(vec![block], Pace::Prompt).await);
    let receipt = write(block(here, "ledger", &[])).unwrap()[0];
    let moved = Receipt { address: receipt.address.at(there), ..receipt };

    let hits =
        grid.call(node, async |gateway| gateway.query(vec![receipt.address, moved.address], QueryIntent::Find).await);
    assert_eq!(hits, Ok(vec![Answer::Stored(receipt), Answer::Missing]));
    let read = grid.call(node, async |gateway| gateway.read(vec![moved.address], &|_| Ok(())).await);
    assert!(matches!(read, Err(Error::NotFound(_))), "{read:?}");
    assert!(matches!(write(block(here, "", &[moved])), Err(Error::Invalid(_))));

    // A parent's address does not fit the same child at another home, even once that is stored too.
    let twin = write(block(there, "ledger", &[])).unwrap()[0];
    assert!(matches!(write(NewBlock { children: vec![twin], ..block(here, "", &[receipt]) }), Err(Error::Invalid(_))));
    assert_eq!(grid.settle().blocks, 2);
}

#[test]
fn a_client_that_aims_everything_at_one_home_splits_it_and_harms_nobody_else() {
    const SPLIT_AT_BYTES: u64 = 40 << 10;
    let mut shape = Shape { nodes: 24, ..Shape::default() };
    (shape.settings.split_at_bytes, shape.settings.slots_per_node) = (SPLIT_AT_BYTES, 4);
    let grid = SimGrid::new(7, shape);
    let (before, ledger) = (grid.map().supernodes.len(), grid.data(20_000));
    grid.back_up("ledger", &ledger);

    let tree = WideTree {
        leaves: 500,
        parents: 5,
        fan_out: 100,
        height: 2,
        aimed_leaves: true,
        aimed_parents: true,
        rooted: true,
    };
    for night in 0..40 {
        let honest = grid.begin_timed_back_up(&format!("honest {night}"));
        if night < 8 {
            grid.write_tree(tree).unwrap();
        }
        let took = grid.finish(honest);
        assert!(took < Duration::from_secs(2), "a backup took {took:?}");
        grid.wait(Duration::from_millis(500));
    }

    let status = grid.settle();
    let crowded: Vec<_> = status.supernodes.iter().filter(|it| it.prefix.starts_with("1110000000000000")).collect();
    assert!(crowded.len() >= 4 && crowded.iter().all(|it| it.blocks * 64 < SPLIT_AT_BYTES * 5 / 4));
    assert!(status.supernodes.len() <= before + 16 + 2 * crowded.len(), "{} supernodes", status.supernodes.len());
    let holds = |node: &&String| crowded.iter().any(|supernode| supernode.peers.contains(node));
    assert_eq!(grid.nodes().iter().filter(holds).count(), 24, "the home has not spread over all nodes");
    grid.wait(Duration::from_secs(60));
    assert_eq!(grid.settle().supernodes.len(), status.supernodes.len());

    grid.delete("wide");
    grid.collect();
    grid.strike(&crowded[0].peers[..3], ProcessFault::Kill);
    assert_eq!(grid.restore("ledger"), Ok(ledger));
}

#[test]
fn a_long_backup_that_begins_while_every_home_is_down_waits_for_the_grid() {
    for has_a_base in [false, true] {
        let grid = SimGrid::new(7, Shape::default());
        let (peers, old) = (grid.peers(), grid.data(100_000));
        if has_a_base {
            grid.back_up("ledger", &old);
        }
        grid.strike(&peers[..4], ProcessFault::Kill);
        grid.wait(Duration::from_secs(20));
        let down = grid.call(&peers[5], async |gateway| gateway.hello().await).unwrap().down;
        assert!((0..=u16::MAX).all(|home| down.iter().any(|homes| homes.contains(&Home(home.to_be_bytes())))));

        let new = Bytes::from([old, grid.data(100_000)].concat());
        let backup = grid.begin_back_up("ledger", &new, Duration::ZERO);
        grid.wait(Duration::from_secs(3));
        grid.revive(&peers[..4]);
        grid.finish(backup).unwrap();
        assert_eq!(grid.restore("ledger"), Ok(new));
    }
}
