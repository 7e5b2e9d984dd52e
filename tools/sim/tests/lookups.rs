//! Floods of lookups of pointer blocks, which all lie at one leader's hard disk.

use std::time::Duration;

use gridvault_block::{Address, Domain};
use gridvault_sim::{DiskFault, Hardware, Leg, ProcessFault, Shape, SimGrid};
use gridvault_wire::{
    leader::Locate,
    peer::{Find, ReadRun},
};

const SECOND: Duration = Duration::from_secs(1);
const HELPED: &str = "children that a peer reads for its leader";

/// One supernode, and the tops of its 400 small backups.
fn crowded_grid(checkpoint_after_bytes: u64) -> (SimGrid, Vec<Address>) {
    let mut shape = Shape { nodes: 12, ..Shape::to_scale(Hardware::EXACT_HARD_DISK) };
    (shape.settings.slots_per_node, shape.settings.checkpoint_after_bytes) = (0, checkpoint_after_bytes);
    let grid = SimGrid::new(1, shape);
    let tops = (0..400).map(|number| grid.back_up_to_scale(&format!("old{number}"), 8).address).collect();
    grid.settle();
    (grid, tops)
}

/// Most of the tops are in the checkpoint, and each disk manages 20 reads a second.
fn crowded_checkpoint() -> (SimGrid, Vec<Address>) {
    let (grid, tops) = crowded_grid(32 << 10);
    grid.inject_disk_fault(&grid.peers(), DiskFault::SlowReads(50));
    (grid, tops)
}

fn leader_of(grid: &SimGrid) -> String {
    grid.peers().remove(0)
}

fn lookups(grid: &SimGrid, tops: &[Address], count: usize) -> Vec<Locate> {
    let (_, leader) = grid.supernode().leader().unwrap();
    let locate = |top: &Address| Locate { leader, domain: Domain::SHARED, addresses: vec![*top], confirm: false };
    tops.iter().cycle().take(count).map(locate).collect()
}

#[track_caller]
fn assert_backups_go_on(grid: &SimGrid) {
    let term = grid.supernode().term;
    for number in 0..5 {
        grid.wait(SECOND);
        let took = grid.finish(grid.begin_timed_back_up(&format!("beside{number}")));
        assert!(took < 3 * SECOND, "backup {number} took {took:?}");
    }
    assert_eq!(grid.supernode().term, term);
}

#[test]
fn lookups_whose_callers_have_given_up_hold_up_no_backup() {
    let (grid, tops) = crowded_checkpoint();
    // No peer can help.
    grid.hold(Leg::Request, |_, _: ReadRun| true);
    let flood = grid.begin_asking(&leader_of(&grid), lookups(&grid, &tops, 3000), SECOND / 150);
    assert_backups_go_on(&grid);
    assert!(grid.finish(flood) < 2000, "the disk was not overloaded");
    assert!(grid.ask(&leader_of(&grid), &lookups(&grid, &tops, 1)[0]).is_ok());
}

#[test]
fn a_leader_reads_its_log_for_no_lookup_unless_it_is_new() {
    let (grid, tops) = crowded_grid(4 << 20);
    let locate_all_without_a_disk = |node: String| {
        grid.inject_disk_fault(std::slice::from_ref(&node), DiskFault::OutOfMemory("log"));
        assert_eq!(grid.finish(grid.begin_asking(&node, lookups(&grid, &tops, 400), SECOND / 1000)), 400);
        grid.inject_disk_fault(&[node], DiskFault::Quick);
    };
    let first = leader_of(&grid);
    locate_all_without_a_disk(first.clone());

    grid.strike(std::slice::from_ref(&first), ProcessFault::Kill);
    grid.wait(10 * SECOND);
    grid.revive(&[first]);
    grid.settle();
    assert!(grid.ask(&leader_of(&grid), &lookups(&grid, &tops, 1)[0]).is_ok());
    locate_all_without_a_disk(leader_of(&grid));
}

#[test]
fn a_crowded_leader_answers_more_lookups_than_its_own_disk_could() {
    let (grid, tops) = crowded_checkpoint();
    let flood = grid.begin_asking(&leader_of(&grid), lookups(&grid, &tops, 1000), SECOND / 50);
    assert_backups_go_on(&grid);
    assert_eq!(grid.finish(flood), 1000);
    grid.assert_reached(HELPED);
}

#[test]
fn a_large_lookup_waits_a_while_for_the_disk_on_which_its_pages_share_a_read() {
    let (grid, tops) = crowded_grid(32 << 10);
    let (leader, small) = (leader_of(&grid), lookups(&grid, &tops, 1).remove(0));
    assert!(grid.ask(&leader, &small).is_ok());
    grid.inject_disk_fault(&grid.peers(), DiskFault::SlowReads(30));
    let large = tops.chunks(100).take(3).map(|tops| Locate { addresses: tops.to_vec(), ..small });
    assert_eq!(grid.finish(grid.begin_asking(&leader, large.collect(), Duration::ZERO)), 3);
    assert!(!grid.has_reached(HELPED));
}

#[test]
fn a_crowded_leader_does_without_peers_whose_pages_are_rotten_or_never_come() {
    let (grid, tops) = crowded_checkpoint();
    let (leader, mut others) = (leader_of(&grid), grid.peers());
    others.retain(|peer| *peer != leader);
    (0..40).for_each(|page| grid.flip(&others[..1], "run", 100 + page * 4096));
    let silent = others[1].clone();
    grid.hold(Leg::Request, move |to, _: ReadRun| to == silent);
    assert_eq!(grid.finish(grid.begin_asking(&leader, lookups(&grid, &tops, 400), SECOND / 30)), 400);
    grid.assert_reached(HELPED);
}

#[test]
fn readers_wait_for_an_overloaded_leader_and_have_no_peer_search() {
    let (grid, tops) = crowded_checkpoint();
    let read = |(top, node): (&Address, &String)| grid.begin_read_at(node, vec![*top]);
    let reads = Vec::from_iter(tops.iter().zip(grid.peers().iter().cycle()).map(read));
    assert_backups_go_on(&grid);
    assert_eq!(reads.into_iter().filter_map(|read| grid.finish(read).err()).next(), None);
    assert_eq!(grid.bytes_replied::<Find>(), 0);
}
