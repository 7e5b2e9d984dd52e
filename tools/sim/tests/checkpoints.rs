//! R3: scenarios in which a disk has joined a term with the log alone, and has yet to get the checkpoint behind it; and
//! in which a new leader loads its checkpoint with the help of its peers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use gridvault_api::Health;
use gridvault_protocol::prefix::Prefix;
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    Fault,
    peer::{AskBases, CheckLog, CheckpointStep, Checkpointing, Compare, ReadRun, Shard},
};
use parking_lot::Mutex;

const A_WHILE: Duration = Duration::from_secs(5);

/// With a backup that only the checkpoint knows of.
fn trimmed(change: impl FnOnce(&mut Shape)) -> (SimGrid, Bytes) {
    let mut shape = Shape::default();
    shape.settings.rebuild_after = Duration::from_secs(1);
    change(&mut shape);
    let grid = SimGrid::new(7, shape);
    let ledger = grid.data(40_000);
    grid.back_up("monday", &ledger);
    grid.wait(2 * A_WHILE);
    grid.assert_reached("a checkpoint");
    (grid, ledger)
}

/// Returns the peer that was killed, and its stand-in.
fn replace(grid: &SimGrid, number: usize) -> [String; 2] {
    let before = grid.peers();
    grid.strike(&before[number..=number], ProcessFault::Kill);
    grid.wait_for_map(|_| !grid.peers().contains(&before[number]));
    [before[number].clone(), grid.peers().into_iter().find(|peer| !before.contains(peer)).unwrap()]
}

fn has_state(grid: &SimGrid, node: &str) -> bool {
    matches!(grid.durable_copy(node).state(Prefix::ALL), Ok(Some(_)))
}

#[test]
fn a_failover_waits_for_no_checkpoint_to_be_copied() {
    let (grid, ledger) = trimmed(|_| {});
    grid.hold(Leg::Request, |_, _: ReadRun| true);
    let [_, stand_in] = replace(&grid, 0);
    let diary = grid.data(500);
    grid.back_up("tuesday", &diary);
    assert!(!has_state(&grid, &stand_in));
    assert_eq!([grid.restore("monday"), grid.restore("tuesday")], [Ok(ledger), Ok(diary)]);
}

#[test]
fn a_stand_in_without_the_checkpoint_is_behind_and_its_previous_owner_keeps_its_own() {
    let (grid, _) = trimmed(|_| {});
    grid.hold(Leg::Request, |_, _: ReadRun| true);
    let [previous_owner, stand_in] = replace(&grid, 5);
    grid.wait(A_WHILE);
    grid.revive(std::slice::from_ref(&previous_owner));
    grid.wait(A_WHILE);
    assert!(grid.peers().contains(&stand_in) && !has_state(&grid, &stand_in) && has_state(&grid, &previous_owner));
    assert_eq!(grid.call(&stand_in, async |gateway| gateway.status().await).unwrap().health, Health::Degraded);

    grid.let_go();
    grid.settle();
    assert!(grid.peers().iter().all(|peer| has_state(&grid, peer)));
}

#[test]
fn a_stand_in_gives_up_a_checkpoint_that_nobody_in_reach_has() {
    let (grid, ledger) = trimmed(|_| {});
    let ahead = grid.peers().remove(3);
    let (trims, compares) = (ahead.clone(), ahead.clone());
    grid.hold(Leg::Request, move |to, Checkpointing(_, step)| to != trims && matches!(step, CheckpointStep::Trim(_)));
    grid.back_up("tuesday", &grid.data(40_000));
    grid.wait(2 * A_WHILE);
    // The stand-in copies the log of the one peer that has trimmed it, and can get no run from that.
    grid.hold(Leg::Request, move |to, _: Compare| to != compares);
    grid.hold(Leg::Request, move |to, _: AskBases| to == ahead);
    let [_, stand_in] = replace(&grid, 5);
    grid.wait(A_WHILE);
    grid.assert_reached("a log put back behind an older checkpoint");
    assert!(has_state(&grid, &stand_in));
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

#[test]
fn the_children_of_a_split_copy_no_checkpoint() {
    let (grid, ledger) = trimmed(|shape| (shape.nodes, shape.settings.split_at_bytes) = (12, 100 << 10));
    // For each run, the supernode that has written it. And the runs that anybody has asked for.
    let (writers, asked) = (Arc::new(Mutex::new(BTreeMap::new())), Arc::new(Mutex::new(BTreeSet::new())));
    let (noted_writers, noted_asked) = (writers.clone(), asked.clone());
    grid.hold(Leg::Request, move |_, Checkpointing(shard, step)| {
        if let CheckpointStep::Write { run, .. } = step {
            noted_writers.lock().entry(run).or_insert(shard.prefix);
        }
        false
    });
    grid.hold(Leg::Request, move |_, request: ReadRun| {
        noted_asked.lock().insert(request.run);
        true
    });
    (0..4).for_each(|day| _ = grid.back_up(&day.to_string(), &grid.data(40_000)));
    grid.wait_for_map(|map| map.supernodes.len() > 1);
    grid.settle();
    grid.assert_reached("a run shared with a child");
    // A change of leader may cut a child's own checkpoint short, and its peers then fetch what they lack of that.
    let (writers, children) = (writers.lock().clone(), grid.map().supernodes.clone());
    for run in asked.lock().iter() {
        assert!(writers.get(run).is_some_and(|writer| children.contains_key(writer)), "a parent's run was asked for");
    }
    assert_eq!(grid.restore("monday"), Ok(ledger));
}

/// Checks that shared the budget with all those before them would hardly ever end.
#[test]
fn a_check_that_outlasts_its_request_is_not_begun_a_second_time() {
    let (grid, _) = trimmed(|_| {});
    grid.hold(Leg::Request, |_, _: ReadRun| true);
    let [_, stand_in] = replace(&grid, 5);
    grid.wait(A_WHILE);
    let (map, supernode) = (grid.map(), grid.supernode());
    let slot = supernode.slots.iter().position(|slot| map.nodes[&slot.owner.node].info.name == stand_in).unwrap();
    let shard =
        Shard { holder: supernode.slots[slot].owner, prefix: Prefix::ALL, term: supernode.term, slot: slot as u8 };
    assert!(matches!(grid.ask(&stand_in, &CheckLog(shard)), Err(Fault::NotNow(_))));

    grid.let_go();
    grid.settle();
    assert!(has_state(&grid, &stand_in));
}

#[test]
fn r3_a_new_leader_loads_a_large_checkpoint_from_those_peers_that_can_send_it() {
    let mut shape = Shape::default();
    shape.limits.piece_bytes = 8 << 10;
    let grid = SimGrid::new(7, shape);
    let ledger = grid.data(3_000_000);
    grid.back_up("monday", &ledger);
    grid.wait(2 * A_WHILE);
    grid.assert_reached("a checkpoint");

    // Of the peers that are asked for parts, two never answer, and two cannot read theirs.
    let peers = grid.peers();
    let (silent, unreadable) = (peers[8..10].to_vec(), &peers[10..]);
    grid.hold(Leg::Request, move |to, _: ReadRun| silent.iter().any(|peer| peer == to));
    grid.inject_disk_fault(&peers[..8], DiskFault::Sluggish(20));
    grid.inject_disk_fault(unreadable, DiskFault::RunsUnreadable(1.0));
    replace(&grid, 0);
    grid.back_up("tuesday", &grid.data(500));
    grid.assert_reached("a part of a checkpoint loaded from a peer");
    assert_eq!(grid.restore("monday"), Ok(ledger));
}
