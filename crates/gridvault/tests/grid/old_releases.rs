//! A grid that an earlier release wrote opens whole. `tests/fixtures` has the grids, and what must hold of each.

use std::fs;

use crate::harness::Grid;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

fn assert_opens_whole(release: &str) {
    // The harness stops whatever runs in this grid's folder, so the fixture takes its place.
    let grid = Grid::up("--nodes 12");
    grid.local("down").succeeds();
    fs::remove_dir_all(grid.path("grid")).unwrap();
    grid.shell(&format!("tar --extract --file '{FIXTURES}/{release}.tar.xz'")).succeeds();
    grid.shell(&format!("/usr/bin/python3 -B '{FIXTURES}/test_fixture.py'")).succeeds();
}

#[test]
fn a_grid_of_d86f5c5_opens_whole() {
    assert_opens_whole("d86f5c5");
}

#[test]
fn a_grid_of_128ae735_opens_whole() {
    assert_opens_whole("128ae735");
}

/// Disk format 10, with stripes, 8+4, secrets, deltas and the record of jobs.
#[test]
fn a_grid_of_c8cf75b0_opens_whole() {
    assert_opens_whole("c8cf75b0");
}
