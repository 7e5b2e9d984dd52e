//! How often disks sync, and what a backup waits for. Time is virtual, and the counts are exact.

use std::time::Duration;

use gridvault_sim::{Hardware, Shape, SimGrid, Writers};

const RESTS: &str = "a hard disk that rests between syncs";

fn syncs(grid: &SimGrid) -> u64 {
    grid.status().nodes.iter().map(|node| node.usage.disk_syncs).sum()
}

/// So many tokens each make one small backup, and those end evenly over 20 s. Returns a disk's syncs a second in the
/// second half.
fn syncs_a_second(grid: &SimGrid, tokens: u32) -> u64 {
    let writers =
        |token| Writers { count: 1, bytes_each: 20_000, reading_time: Duration::from_secs(20) * token / tokens };
    let running = grid.begin_load(&Vec::from_iter((0..tokens).map(writers)));
    grid.wait(Duration::from_secs(10));
    let before = syncs(grid);
    grid.wait(Duration::from_secs(10));
    let rate = (syncs(grid) - before) / 10 / grid.nodes().len() as u64;
    let measured = grid.finish(running);
    println!("{rate} syncs a second; the slowest small backup took {:?}", measured.slowest_small_backup());
    assert!(measured.failures.is_empty() && measured.terms_ended == 0, "{measured}");
    assert!(measured.slowest_small_backup() < Duration::from_millis(500), "{measured}");
    rate
}

#[test]
fn a_crowd_shares_the_syncs_of_a_hard_disk() {
    let grid = SimGrid::new(1, Shape::to_scale(Hardware::EXACT_HARD_DISK));
    assert!(syncs_a_second(&grid, 300) <= 20);
    grid.assert_reached(RESTS);
}

#[test]
fn neither_a_few_clients_nor_a_quick_disk_wait_for_a_rest() {
    for (hardware, tokens) in
        [(Hardware::EXACT_HARD_DISK, 4), (Hardware { disk_iops: 5000, ..Hardware::EXACT_HARD_DISK }, 300)]
    {
        let grid = SimGrid::new(1, Shape::to_scale(hardware));
        syncs_a_second(&grid, tokens);
        assert!(!grid.has_reached(RESTS));
    }
}
