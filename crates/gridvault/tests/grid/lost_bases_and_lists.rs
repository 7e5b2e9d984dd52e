//! Lost blocks that no data gives back as they were: the bases of deltas, and the lists over packed leaves.

use std::fs;

use crate::harness::{Grid, wait_until};

const ONE_SUPERNODE: &str = "--nodes 12 --slots-per-node 1";
const CHANGE: &str = "for page in $(seq 0 10 1500); do
    printf %05d $RANDOM | dd of=dump bs=4K seek=$page conv=notrunc status=none; done";

/// Spoils four fragments, at the offsets that `choose` finds in a container's file of slot 0.
fn lose(grid: &Grid, choose: impl Fn(&[u8]) -> Vec<usize>) {
    grid.local("down").succeeds();
    for first in grid.shell("ls grid/data/*/disk-1/chains/*/container-*.0").succeeds().text().lines() {
        let offsets = choose(&fs::read(grid.path(first)).unwrap());
        let name = first.rsplit('/').next().unwrap().strip_suffix('0').unwrap();
        for file in grid.shell(&format!("ls grid/data/*/disk-1/chains/*/{name}[0-3]")).succeeds().text().lines() {
            let mut bytes = fs::read(grid.path(file)).unwrap();
            offsets.iter().for_each(|offset| bytes[*offset] ^= 0xff);
            fs::write(grid.path(file), bytes).unwrap();
        }
    }
    grid.up_again();
}

#[test]
fn a_version_that_has_lost_bases_restores_from_a_spare_of_its_own_data_for_as_long_as_it_lives() {
    let grid = Grid::up(ONE_SUPERNODE);
    let gridvault = |line: &str| grid.shell(&format!("gridvault --secret key {line}"));
    let spares = || grid.run("ls --unfinished --json").json_lines().len();
    grid.shell("gridvault secret create key; head -c 6M /dev/urandom | tee monday >dump").succeeds();
    gridvault(&format!("put db dump; {CHANGE}")).succeeds();
    (0..2).for_each(|_| drop(gridvault("put db dump").succeeds()));
    grid.run("rm db --version 1").succeeds();
    lose(&grid, |file| Vec::from_iter((file.len() > 300_000).then_some(200_000)));
    gridvault("get db >/dev/null").exits(1);

    for version in [2, 3] {
        let said = gridvault(&format!("put db dump --base-version {version}")).exits(1).stderr;
        assert!(said.contains("restores again"), "{said}");
    }
    gridvault("put db --base-version 3 -- head -c 6M /dev/urandom").exits(1);
    grid.run("rm db --version 2").succeeds();
    grid.run("gc").succeeds();
    wait_until("one spare has gone with its version", || spares() == 1);
    grid.shell("gridvault gc --erase --timeout 5s; true").succeeds();
    gridvault("get db | cmp - dump").succeeds();
    assert_eq!(grid.versions("db"), [3]);
}

#[test]
fn sync_makes_a_lost_list_again_and_needs_the_secret_only_for_a_sealed_one() {
    let (first, second) = (Grid::up(ONE_SUPERNODE), Grid::up(ONE_SUPERNODE));
    fs::copy(second.path("grid/client.toml"), first.path("second.toml")).unwrap();
    let nights = format!(
        "set -e; gridvault secret create key; head -c 24M /dev/urandom >dump; gridvault put plain dump; {CHANGE}
        gridvault put plain dump; gridvault put sealed dump --secret key"
    );
    first.shell(&nights).succeeds();
    // Slot 0 has each block's first bytes, and these are the headers of lists.
    let is_a_list = |header: &[u8]| matches!(header, [1, 2 | 3, 0, 0, 0, 0]);
    lose(&first, |file| file.windows(6).enumerate().filter(|it| is_a_list(it.1)).map(|it| it.0).collect());

    let said = first.run("sync --to second.toml").exits(1).stderr;
    assert!(said.contains("--secret") && said.contains("Copied 2 versions"), "{said}");
    first.run("sync --to second.toml --secret key").succeeds();
    for key in ["plain", "sealed --secret key"] {
        first.shell(&format!("gridvault --config second.toml get {key} | cmp - dump")).succeeds();
    }
    first.shell("GRIDVAULT_SECRET_FILE=absent gridvault sync --to second.toml").succeeds();
    second.run("gc --audit").succeeds();
}
