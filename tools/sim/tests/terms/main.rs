//! Scenarios in which one of the rules for chains and terms is all that keeps a promise.

mod abandoning;
mod acknowledging;
mod attesting;
mod bad_sectors;
mod broken_links;
mod committing;
mod confirming;
mod copying;
mod cuts;
mod deriving;
mod doubt;
mod ending;
mod evidence;
mod false_alarms;
mod first_look;
mod governing;
mod hidden_harm;
mod last_batch_without_room;
mod last_copies;
mod last_known;
mod leaderless;
mod lost_blocks;
mod lost_lists;
mod majorities;
mod mirror;
mod old_copies;
mod one_batch;
mod packed;
mod presumed_lost;
mod probation;
mod quarantine;
mod rebuilding;
mod registries;
mod resuming;
mod retiring;
mod returning;
mod reused_segments;
mod roll_after_failover;
mod room_for_repair;
mod scrubs;
mod second_grid;
mod slow_bad_sectors;
mod slow_links;
mod sparing;
mod stripes;
mod surveys;
mod tickets;
mod twins;
mod unproved;
mod unread_journals;
mod unreadable_logs;
mod unreadable_pages;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use gridvault_api::{Answer, Error, Key, NewBlock, Pace, QueryIntent};
use gridvault_block::{Address, Block, Child, Compressed, Receipt, Salt, Subtree};
use gridvault_protocol::map::Map;
use gridvault_sim::{DiskFault, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    control::{Fence, Probe, SavedMap},
    peer::{Shard, Testify},
};

fn grid() -> SimGrid {
    SimGrid::new(7, Shape::default())
}

fn key(name: &str) -> Key {
    name.parse().unwrap()
}

fn leaf(data: &Bytes, compressed: Compressed) -> NewBlock {
    NewBlock { address: Block::leaf(data.clone()).address(Salt::default()), children: Vec::new(), compressed }
}

fn write(grid: &SimGrid, gateway: &str, block: &NewBlock) -> Result<(), Error> {
    grid.call(gateway, async |gateway| gateway.write(vec![block.clone()], Pace::Prompt).await.map(drop))
}

fn parent_of(child: Receipt) -> NewBlock {
    let address = Address::of(Salt::default(), &[child.child()], &[]);
    NewBlock { address, children: vec![child], compressed: Compressed::raw(Bytes::new()) }
}

/// The address that [`parent_of`] will have, once `leaf` has a receipt.
fn address_above(leaf: &NewBlock) -> Address {
    let subtree = Subtree::leaf(leaf.compressed.data_bytes.into());
    Address::of(Salt::default(), &[Child { address: leaf.address, subtree }], &[])
}

fn receipt(grid: &SimGrid, gateway: &str, address: Address) -> Receipt {
    grid.call(gateway, async |gateway| gateway.query(vec![address], QueryIntent::Find).await).unwrap()[0]
        .receipt()
        .copied()
        .expect("the block is offered")
}

fn is_offered(grid: &SimGrid, gateway: &str, address: Address) -> bool {
    matches!(
        grid.call(gateway, async |gateway| gateway.query(vec![address], QueryIntent::Find).await).as_deref(),
        Ok([Answer::Stored(_)])
    )
}

fn read(grid: &SimGrid, gateway: &str, address: Address) -> Result<Bytes, Error> {
    grid.call(gateway, async |gateway| {
        Ok(gateway.read(vec![address], &|_| Ok(())).await?[0].compressed.decompress()?)
    })
}

/// Leaves `block` on all but the last `missing` peers, in a batch that was never acknowledged, and restarts the grid.
fn interrupt_write(grid: &SimGrid, block: &NewBlock, missing: usize) -> Vec<String> {
    let peers = grid.peers();
    // The empty batch that follows a root must not be the one that is interrupted.
    grid.wait(Duration::from_millis(100));
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    grid.inject_disk_fault(&peers[12 - missing..], DiskFault::Stalled);
    assert!(write(grid, &peers[0], block).is_err());
    grid.blackout();
    peers
}

/// Takes the coordinator's part in ending the term, as far as one follower is concerned. Tells nobody of the new map.
fn draft_next_term(grid: &SimGrid) -> (String, Shard, Arc<Map>) {
    let (mut map, mut next, node) = (Map::clone(&grid.map()), grid.supernode(), grid.peers().remove(1));
    let slot = (next.leader + 1) % 12;
    let (holder, prefix, term) = (next.slots[usize::from(slot)].owner, next.prefix, next.term);
    grid.strike(&grid.coordinators(), ProcessFault::Kill);
    (next.term, next.start) = (term.next(), grid.ask(&node, &Fence { holder, prefix, term }).unwrap().last);
    map.supernodes.insert(prefix, next);
    map.version += 2;
    (node, Shard { holder, prefix, term: term.next(), slot }, Arc::new(map))
}

/// Keeps the peers from answering lookups, so that any answer is the leader's.
fn leave_lookups_to_leaders(grid: &SimGrid) {
    grid.hold(Leg::Request, |_, _: Testify| true);
}

/// Freezes the leader until there is another, and wakes it where no news can reach it.
fn depose_leader(grid: &SimGrid, meanwhile: impl FnOnce()) -> String {
    let leader = grid.peers().remove(0);
    let alone = std::slice::from_ref(&leader);
    grid.strike(alone, ProcessFault::Freeze);
    grid.cut(alone, &grid.coordinators());
    meanwhile();
    grid.hold(Leg::Request, |_, _: SavedMap| true);
    grid.revive(alone);
    let version = grid.ask(&leader, &Probe::default()).unwrap().map.unwrap().1;
    assert!(version < grid.map().version, "it has heard of its successor");
    leader
}
