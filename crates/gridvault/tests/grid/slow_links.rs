//! Clients behind a link that is slow, and never stops.

use std::{fs, sync::atomic::Ordering::Relaxed, thread};

use crate::harness::{Grid, MIB, wait_until};

fn noise(grid: &Grid, name: &str, bytes: u64) {
    grid.shell(&format!("head -c {bytes} /dev/urandom > {name}")).succeeds();
}

#[test]
fn a_backup_and_a_restore_may_take_far_longer_than_their_timeout() {
    let grid = Grid::up("");
    noise(&grid, "in", 3 * MIB);
    noise(&grid, "in2", 3 * MIB);
    grid.run("put old in").succeeds();
    grid.slow_link(80_000);
    thread::scope(|scope| {
        scope.spawn(|| grid.run("put new in2 --config grid/far.toml --timeout 20s").succeeds());
        grid.run("get old out --config grid/far.toml --timeout 20s").succeeds();
    });
    assert!(fs::read(grid.path("out")).unwrap() == fs::read(grid.path("in")).unwrap());
}

#[test]
fn garbage_collection_waits_for_a_backup_that_fills_its_link() {
    let grid = Grid::up("");
    noise(&grid, "in", 20 * MIB);
    let carried = grid.slow_link(400_000);
    thread::scope(|scope| {
        let backup = scope.spawn(|| grid.run("put new in --config grid/far.toml").succeeds());
        wait_until("some blocks are stored", || carried.load(Relaxed) > 2 * MIB || backup.is_finished());
        while !backup.is_finished() {
            grid.run("gc").succeeds();
        }
    });
    assert!(grid.run("get new").succeeds().stdout == fs::read(grid.path("in")).unwrap());
}
