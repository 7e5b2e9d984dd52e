//! R13: background work beside backups, on hard disks whose time is what runs out. Time is virtual, so it is exact.

use std::time::Duration;

use gridvault_api::{AdminCommand, Health};
use gridvault_protocol::map::Term;
use gridvault_sim::{DiskFault, Hardware, Measured, ProcessFault, Shape, SimGrid, Writers};
use gridvault_wire::peer::Attest;
use tokio::task::JoinHandle;

const RESTS: &str = "background work that rests";
const REWRITES: &str = "a rewritten container";

/// One supernode, with some hundred small files on each disk. Room is short enough that a rewrite fills its owners one by one.
fn grid_with_small_files(adjust: impl FnOnce(&mut Shape)) -> SimGrid {
    let hardware = Hardware { disk_iops: 50, ..Hardware::EXACT_HARD_DISK };
    let mut shape = Shape { nodes: 15, capacity_bytes: Some(8 << 20), ..Shape::to_scale(hardware) };
    (shape.settings.container_bytes, shape.settings.slots_per_node) = (16 << 10, 0);
    adjust(&mut shape);
    let grid = SimGrid::new(1, shape);
    (0..400).for_each(|number| drop(grid.back_up_to_scale(&format!("old{number}"), 8)));
    grid.settle();
    grid
}

fn grid_with_garbage() -> SimGrid {
    let grid = grid_with_small_files(|_| {});
    (0..400).step_by(2).for_each(|number| grid.delete(&format!("old{number}")));
    grid
}

fn steady_backups(grid: &SimGrid, seconds: u64) -> JoinHandle<Measured> {
    let reading_time = Duration::from_secs(seconds);
    let running = grid.begin_load(&[Writers { count: 4, bytes_each: seconds as usize * 8_000, reading_time }]);
    grid.wait(Duration::from_secs(5));
    running
}

#[track_caller]
fn assert_within(grid: &SimGrid, seconds: u64, holds: impl Fn() -> bool) {
    let took = (1..=seconds).find(|_| (grid.wait(Duration::from_secs(1)), holds()).1);
    println!("{took:?} of {seconds} s");
    assert!(took.is_some(), "{:?}", grid.status());
    grid.assert_reached("work that takes turns on a hard disk");
}

#[track_caller]
fn assert_served(grid: &SimGrid, running: JoinHandle<Measured>) {
    assert!(!running.is_finished(), "the backups have ended too soon to be in the way");
    let measured = grid.finish(running);
    println!("{measured}");
    assert!(measured.failures.is_empty() && measured.slowest_small_backup() < Duration::from_secs(8), "{measured}");
}

#[test]
fn r13_three_nodes_that_return_amid_backups_and_a_collection_soon_count_again() {
    let grid = grid_with_garbage();
    let (running, away) = (steady_backups(&grid, 55), grid.peers()[9..].to_vec());
    grid.execute(AdminCommand::Collect { audit: false });
    grid.strike(&away, ProcessFault::Kill);
    grid.wait(Duration::from_secs(15));
    grid.revive(&away);
    assert_within(&grid, 23, || grid.status().health == Health::Healthy);
    assert_served(&grid, running);
}

#[test]
fn r13_a_rebuild_takes_the_time_that_backups_leave() {
    let grid = grid_with_garbage();
    let (running, dead) = (steady_backups(&grid, 65), grid.peers()[11..].to_vec());
    grid.strike(&dead, ProcessFault::Kill);
    grid.wait(Duration::from_secs(3));
    grid.forget(&dead);
    assert_within(&grid, 45, || grid.status().health == Health::Healthy);
    assert_served(&grid, running);
}

#[test]
fn r13_a_collection_ends_beside_backups() {
    let grid = grid_with_garbage();
    let running = steady_backups(&grid, 105);
    grid.execute(AdminCommand::Collect { audit: false });
    assert_within(&grid, 90, || grid.map().collection.compacted >= grid.map().collection.requested);
    assert_served(&grid, running);
}

#[test]
fn r13_work_that_nobody_waits_for_rests_beside_backups_and_hurries_once_they_end() {
    let grid = grid_with_small_files(|shape| {
        (shape.settings.epoch_every, shape.capacity_bytes) = (Duration::from_secs(5), None)
    });
    let running = steady_backups(&grid, 110);
    (0..400).filter(|number| number % 4 > 0).for_each(|number| grid.delete(&format!("old{number}")));
    while !grid.has_reached(REWRITES) && !running.is_finished() {
        grid.wait(Duration::from_secs(1));
    }
    let rewrites_in = |seconds| {
        let before = grid.times_reached(REWRITES);
        grid.wait(Duration::from_secs(seconds));
        grid.times_reached(REWRITES) - before
    };
    let beside = rewrites_in(15);
    grid.assert_reached(RESTS);
    assert_served(&grid, running);
    let afterwards = rewrites_in(15);
    println!("{beside} rewrites beside backups, and {afterwards} afterwards");
    assert!(beside > 0 && afterwards > beside, "{beside}, and then {afterwards}");
}

#[test]
fn r13_a_busy_hard_disk_writes_several_pieces_of_a_checkpoint_for_one_seek() {
    let grid = grid_with_small_files(|shape| shape.settings.checkpoint_after_bytes = 64 << 10);
    let [pieces, seeks] = ["a write to a checkpoint", "a write-back of a checkpoint"].map(|it| grid.times_reached(it));
    assert!((pieces / 8..=pieces / 4).contains(&seeks) && seeks > 0, "{seeks} seeks for {pieces} pieces");
}

#[test]
fn r13_released_files_share_the_syncs_of_their_folder() {
    let grid = grid_with_garbage();
    (1..400).step_by(2).for_each(|number| grid.delete(&format!("old{number}")));
    let counts = || ["a released container", "a sync for removed containers"].map(|it| grid.times_reached(it));
    let [files_before, syncs_before] = counts();
    grid.collect();
    assert_eq!(grid.settle().blocks, 0);
    let [files, syncs] = counts();
    let (files, syncs) = (files - files_before, syncs - syncs_before);
    assert!(files > 100 && syncs < files / 2, "{syncs} syncs for {files} files");
}

#[test]
fn r10_a_busy_hard_disk_attests_by_its_syncs_unless_it_has_stopped_answering_reads() {
    let hardware = Hardware { disk_iops: 20, ..Hardware::EXACT_HARD_DISK };
    let mut shape = Shape { nodes: 12, ..Shape::to_scale(hardware) };
    shape.settings.slots_per_node = 0;
    let grid = SimGrid::new(1, shape);
    let (_running, node, supernode) = (steady_backups(&grid, 30), grid.peers()[5].clone(), grid.supernode());
    let request = Attest { holder: supernode.slots[5].owner, terms: vec![(supernode.prefix, Term(u64::MAX))] };
    let attestations = || {
        let ask =
            |_| (grid.wait(Duration::from_millis(70)), grid.ask_at_once(&node, &request, 1, Duration::from_secs(2))).1;
        (0..50).map(ask).sum::<usize>()
    };
    assert_eq!(attestations(), 50);
    grid.assert_reached("a busy disk that attests by a sync");

    grid.inject_disk_fault(std::slice::from_ref(&node), DiskFault::OnlyCached);
    grid.wait(Duration::from_secs(5));
    assert_eq!(attestations(), 0);
}

#[test]
fn r9_a_scrub_beside_backups_reads_files_in_pieces_and_mends_their_rot() {
    let mut shape = Shape { nodes: 12, ..Shape::to_scale(Hardware::EXACT_HARD_DISK) };
    shape.settings.slots_per_node = 0;
    let grid = SimGrid::new(1, shape);
    let root = grid.back_up_to_scale("old", 2000);
    grid.settle();
    grid.rot_containers(&grid.peers()[..3]);
    let running = steady_backups(&grid, 20);
    grid.carry_out(AdminCommand::Scrub);
    assert_served(&grid, running);
    grid.assert_reached("a file that is verified in pieces");

    grid.strike(&grid.peers()[9..], ProcessFault::Kill);
    assert_eq!(grid.read(&root), Ok(()));
}
