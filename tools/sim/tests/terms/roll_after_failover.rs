//! R10: every commit of a grid waits for the roll call, so a new term opens and passes it as soon as it soundly can.

use std::time::Duration;

use gridvault_api::AdminCommand;
use gridvault_block::Compressed;
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    peer::{Compare, Fill, TakeInventory},
    roll_call::RollCall,
};
use tokio::time::Instant;

use crate::{grid, interrupt_write, leaf, read};

/// Whether the leader of the grid's only supernode would have it pass.
fn vouches(grid: &SimGrid) -> bool {
    let call = RollCall { map: grid.map().id(), only: None, heard: Vec::new(), patience: Duration::ZERO };
    grid.ask(&grid.peers()[0], &call).unwrap().whole.values().any(Option::is_some)
}

#[test]
fn r10_a_last_batch_passes_the_roll_before_its_repair_but_only_while_it_can_be_read() {
    let grid = grid();
    let data = grid.data(500);
    let block = leaf(&data, Compressed::raw(data.clone()));
    let peers = interrupt_write(&grid, &block, 1);
    grid.hold(Leg::Request, |_, _: Fill| true);
    grid.back_up("something else", &grid.data(10));
    grid.wait(Duration::from_secs(3));
    grid.assert_reached("a last batch that its leader has read");
    assert!(vouches(&grid) && !grid.has_reached("a damaged block found whole"));

    grid.rot_containers(&peers[..4]);
    assert!(read(&grid, &peers[5], block.address).is_err());
    assert!(!vouches(&grid));
    // Nobody tells the next leader.
    let term = grid.supernode().term;
    grid.strike(&grid.peers()[..1], ProcessFault::Kill);
    grid.wait_for_map(|_| grid.supernode().term > term);
    grid.wait(Duration::from_secs(3));
    assert!(!vouches(&grid));
}

#[test]
fn a_stand_in_that_freezes_holds_up_no_roll_call_once_it_is_replaced() {
    let grid = SimGrid::new(7, Shape::default());
    grid.back_up("monday", &grid.data(20_000));
    for _ in ["the owner", "its stand-in"] {
        let (term, node) = (grid.supernode().term, grid.peers()[5..6].to_vec());
        grid.strike(&node, ProcessFault::Freeze);
        grid.wait_for_map(|_| grid.supernode().term > term);
        grid.wait(Duration::from_millis(700));
        assert!(vouches(&grid));
        grid.wait(Duration::from_secs(5));
    }
}

#[test]
fn a_roll_call_waits_for_no_holder_of_a_supernode_whose_leader_has_not_vouched() {
    let grid = grid();
    let (peers, term) = (grid.peers(), grid.supernode().term);
    grid.hold(Leg::Request, |_, _: TakeInventory| true);
    grid.strike(&peers[3..4], ProcessFault::Kill);
    grid.wait_for_map(|_| grid.supernode().term > term);
    let late = peers[7].clone();
    grid.hold(Leg::Request, move |to, _: RollCall| to == late);
    let take_roll = || {
        grid.call(&peers[0], async |gateway| {
            let began = Instant::now();
            gateway.check(Vec::new(), &|| true).await.map(|()| began.elapsed())
        })
    };
    // The first asks again for a while, since the supernode may be about to pass.
    take_roll().unwrap();
    assert!(take_roll().unwrap() < Duration::from_secs(1));
}

#[test]
fn a_slot_that_moves_waits_for_no_frozen_holder_of_another() {
    let grid = SimGrid::new(7, Shape { nodes: 15, ..Shape::default() });
    grid.back_up("monday", &grid.data(20_000));
    let (peers, term) = (grid.peers(), grid.supernode().term);
    grid.inject_disk_fault(&peers[5..6], DiskFault::Sluggish(300));
    while grid.supernode().term == term {
        grid.back_up("tuesday", &grid.data(20_000));
    }
    grid.calm();
    grid.settle();
    // The new owner asks before any peer has the closing batch.
    let (sidelined, term) = (peers[5].clone(), grid.supernode().term);
    grid.hold(Leg::Request, move |to, _: Compare| to == sidelined);
    grid.inject_disk_fault(&grid.peers(), DiskFault::Sluggish(20));
    grid.execute(AdminCommand::Drain { node: peers[7].clone() });
    grid.wait_for_map(|_| grid.supernode().term > term);
    assert!(grid.finish(grid.begin_timed_back_up("wednesday")) < Duration::from_millis(1800));
}
