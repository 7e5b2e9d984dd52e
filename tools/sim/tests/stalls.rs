//! Every commit of a grid waits for the roll call, and so for any supernode that is between two terms or has a late leader.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::{join, join_all};
use gridvault_api::NewBlock;
use gridvault_block::{Block, Compressed, Salt};
use gridvault_sim::{Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    control::Fence,
    peer::{Attest, TakeInventory},
    roll_call::RollCall,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::overload::machines::slots_of;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn r10_a_roll_call_that_waits_for_an_answer_holds_back_no_other_and_passes_with_the_next() {
    let grid = SimGrid::new(7, Shape::default());
    grid.back_up("monday", &grid.data(20_000));
    grid.settle();
    let (peers, is_first) = (grid.peers(), AtomicBool::new(true));
    let leader = peers[0].clone();
    grid.hold(Leg::Request, move |to, _: RollCall| to == leader && is_first.swap(false, Relaxed));
    let took = grid.call(&peers[1], async |gateway| {
        let (began, check) = (Instant::now(), || gateway.check(Vec::new(), &|| true));
        let (first, second) = join(check(), async { (sleep(SECOND / 10).await, check().await).1 }).await;
        first.and(second).map(|()| began.elapsed())
    });
    assert!(took.clone().unwrap() < SECOND, "the first waited for its timeout: {took:?}");
}

#[test]
fn a_crowd_of_commits_walks_no_tree_during_a_slow_failover_and_does_once_that_has_lasted() {
    let grid = SimGrid::new(7, Shape::default());
    let top = grid.back_up("monday", &grid.data(30_000)).address;
    grid.settle();
    let (peers, term) = (grid.peers(), grid.supernode().term);
    grid.hold(Leg::Request, |_, _: TakeInventory| true);
    grid.strike(&peers[3..4], ProcessFault::Kill);
    grid.wait_for_map(|_| grid.supernode().term > term);
    let check_for = |time| {
        grid.call(&peers[1], async |gateway| {
            let crowd = join_all((0..16).map(|_| gateway.check(Vec::new(), &|| true)));
            let tree = async { (sleep(SECOND).await, gateway.check(vec![top], &|| true).await) };
            Ok(tokio::time::timeout(time, join(crowd, tree)).await.is_ok())
        })
    };
    assert_eq!(check_for(3 * SECOND), Ok(false));
    assert!(!grid.has_reached("a tree that is walked"));
    check_for(3 * SECOND).unwrap();
    grid.assert_reached("a tree that is walked");
}

#[test]
fn the_terms_of_a_starved_node_with_many_disks_do_not_end_in_turns() {
    let mut shape = Shape { most_disks: 12, ..Shape::default() };
    shape.settings.slots_per_node = 30;
    let grid = SimGrid::new(7, shape);
    grid.back_up("monday", &grid.data(20_000));
    grid.settle();
    let node = grid.nodes().into_iter().max_by_key(|node| slots_of(&grid, node).len()).unwrap();
    let (its_terms, fenced) = (slots_of(&grid, &node), Arc::new(Mutex::new(BTreeSet::new())));
    assert!(its_terms.len() > grid.nodes().len() + 5);
    let noted = fenced.clone();
    grid.hold(Leg::Request, move |_, fence: Fence| (noted.lock().insert(fence.prefix), true).1);
    grid.starve(&[node], 400);
    while fenced.lock().is_empty() {
        grid.wait(SECOND / 10);
    }
    grid.wait(SECOND);
    assert_eq!(*fenced.lock(), its_terms);
}

#[test]
fn a_new_term_does_not_wait_for_the_inventory_of_the_frozen_node_that_it_replaces() {
    let grid = SimGrid::new(7, Shape::default());
    grid.back_up("monday", &grid.data(20_000));
    for _ in ["the owner", "its stand-in"] {
        let (term, node) = (grid.supernode().term, grid.peers()[5..6].to_vec());
        grid.strike(&node, ProcessFault::Freeze);
        grid.wait_for_map(|_| grid.supernode().term > term);
        grid.wait(5 * SECOND);
    }
    grid.assert_reached("a first survey that leaves a late holder out");
}

#[test]
fn a_leader_that_gets_no_large_message_is_replaced_though_no_batch_waits() {
    let grid = SimGrid::new(7, Shape::default());
    let leader = &grid.peers()[..1];
    grid.narrow(leader);
    for _ in 0..45 {
        grid.wait(SECOND);
        grid.restore("a lookup, which keeps the grid from being idle").unwrap_err();
    }
    assert!(!grid.peers().contains(&leader[0]));
    grid.assert_reached("a node that echoes no large message");
    grid.back_up("monday", &grid.data(60_000));
    grid.calm();
    grid.wait_for_map(|_| grid.peers().contains(&leader[0]));
}

#[test]
fn a_write_of_a_stored_block_waits_for_no_silent_peer_of_a_term_that_has_ended() {
    let grid = SimGrid::new(7, Shape::default());
    let (data, peers, term) = (grid.data(100), grid.peers(), grid.supernode().term);
    let address = Block::leaf(data.clone()).address(Salt::default());
    let block = NewBlock { address, children: Vec::new(), compressed: Compressed::raw(data) };
    grid.store(&block).unwrap();
    let (late, is_old) = (peers[7].clone(), move |attest: Attest| attest.terms.iter().any(|(_, it)| *it == term));
    grid.hold(Leg::Request, move |_, attest: Attest| is_old(attest));
    let writing = grid.begin_write_at(&peers[1], vec![block]);
    grid.wait(SECOND / 10);
    grid.strike(&peers[3..4], ProcessFault::Kill);
    grid.wait_for_map(|_| grid.supernode().term > term);
    grid.wait(SECOND / 2);
    grid.let_go();
    grid.hold(Leg::Request, move |to, attest: Attest| to == late && is_old(attest));
    grid.wait(2 * SECOND);
    assert!(writing.is_finished() && grid.finish(writing).is_ok());
}
