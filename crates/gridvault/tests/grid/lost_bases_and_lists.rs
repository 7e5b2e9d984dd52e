//! Lost blocks that no data gives back as they were: the bases of deltas, and the lists over packed leaves.

use std::fs;

use crate::harness::{Grid, wait_until};

const ONE_SUPERNODE: &str = "--nodes 12 --slots-per-node 1";
const CHANGE: &str = "for page in $(seq 0 10 1500); do
    printf %05d $RANDOM | dd of=dump bs=4K seek=$page conv=notrunc status=none; done";

/// Spoils four fragments, at the offsets that `choose` finds in a container's file of slot 0.
fn lose(grid: &Grid, choose: impl Fn(&[u8]) -> Vec<usize>) {
    // A journal that is replayed would mend what small batches have written.
    grid.local("down").succeeds();
    grid.up_again();
    grid.settle();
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

/// Slot 0 has each block's first bytes, and these are the offsets of the headers of lists.
fn lists(file: &[u8]) -> Vec<usize> {
    let is_a_list = |header: &[u8]| matches!(header, [1, 2 | 3, 0, 0, 0, 0]);
    file.windows(6).enumerate().filter(|it| is_a_list(it.1)).map(|it| it.0).collect()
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
    assert!(!gridvault("verify db").exits(1).text().contains("restores"));
    assert!(grid.run("verify db").exits(1).text().contains("have its owner try"));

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
    assert!(gridvault("verify db").succeeds().stderr.contains("from its spare"));
    assert!(gridvault("verify").exits(1).text().contains("from its spare"));
    assert!(grid.run("verify db").succeeds().stderr.contains("a spare that is whole"));
    assert!(grid.run("verify").exits(1).text().contains("a spare that is whole"));

    // Another version is no spare, since retention may delete it.
    gridvault("put db dump --whole").succeeds();
    grid.run("rm db/.spare-of/3 --unfinished").succeeds();
    gridvault("get db --version 3 | cmp - dump").succeeds();
    assert!(gridvault("verify db --version 3").exits(1).text().contains("only while other versions"));
}

#[test]
fn the_spare_of_a_version_is_as_safe_as_the_version() {
    let grid = Grid::up(ONE_SUPERNODE);
    grid.run("token create acme --role append --domain acme --out acme.toml").succeeds();
    let tenant = |line: &str| grid.shell(&format!("gridvault --config acme.toml {line}"));
    grid.shell("head -c 6M /dev/urandom >dump").succeeds();
    tenant(&format!("put db dump; {CHANGE}")).succeeds();
    tenant("put db dump").succeeds();
    lose(&grid, |file| Vec::from_iter((file.len() > 300_000).then_some(200_000)));
    assert!(tenant("put db dump --base-version 2").exits(1).stderr.contains("restores again"));

    tenant("rm db/.spare-of/2 --unfinished").exits(77);
    tenant("put db/.spare-of/2 -- echo junk").exits(77);
    grid.run("lock db --for 1day --domain acme").succeeds();
    grid.run("rm db/.spare-of/2 --unfinished --domain acme").exits(77);
    grid.run("domain rm acme").exits(77);
    grid.shell("gridvault get db --version 2 --domain acme | cmp - dump").succeeds();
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
    lose(&first, lists);

    let said = first.run("sync --to second.toml").exits(1).stderr;
    assert!(said.contains("--secret") && said.contains("Copied 2 versions"), "{said}");
    first.run("sync --to second.toml --secret key").succeeds();
    for key in ["plain", "sealed --secret key"] {
        first.shell(&format!("gridvault --config second.toml get {key} | cmp - dump")).succeeds();
    }
    first.shell("GRIDVAULT_SECRET_FILE=absent gridvault sync --to second.toml").succeeds();
    second.run("gc --audit").succeeds();
}

#[test]
fn an_erasure_that_a_lost_list_holds_up_fails_and_names_the_version_to_heal() {
    let grid = Grid::up(ONE_SUPERNODE);
    // The text lies in one fragment as it is, since the random bytes around it do not compress.
    let nights = "set -e; gridvault secret create key; head -c 6M /dev/urandom >dump
        { head -c 99 /dev/urandom; printf to-be-erased; head -c 8000 /dev/urandom; } | gridvault put gone
        gridvault put lacking dump --secret key";
    let remains = || !grid.shell("grep -rl to-be-erased grid/data; true").succeeds().text().is_empty();
    grid.shell(nights).succeeds();
    lose(&grid, lists);
    grid.run("verify").succeeds();
    grid.shell("head -c 3M /dev/urandom | gridvault put whole --secret key").succeeds();
    grid.run("rm gone").succeeds();

    let failed = grid.run("gc --erase").exits(1);
    assert!(remains());
    assert!(failed.text().contains("lacking version 1") && !failed.text().contains("whole"), "{}", failed.text());
    assert!(!failed.stderr.contains("Erased"), "{}", failed.stderr);

    grid.run("put lacking dump --secret key --base-version 1").succeeds();
    grid.run("gc --erase").succeeds();
    assert!(!remains());
    grid.shell("gridvault get lacking --secret key | cmp - dump").succeeds();
}

#[test]
fn a_drain_beside_lost_blocks_says_what_must_come_before_the_node_is_forgotten() {
    let grid = Grid::up("--nodes 13 --slots-per-node 0");
    grid.shell("head -c 3M /dev/urandom | gridvault put broken").succeeds();
    lose(&grid, |file| Vec::from_iter((file.len() > 100).then_some(100)));
    grid.run("verify").exits(1);

    let node = grid.peers(0).remove(11);
    let said = grid.run(&format!("node drain {node}")).succeeds().stderr;
    assert!(said.contains("keep its disks") && said.contains("gridvault verify"), "{said}");
    grid.kill(std::slice::from_ref(&node));
    grid.run("rm broken").succeeds();
    grid.run("gc").succeeds();
    grid.settle();
    grid.run(&format!("node forget {node}")).succeeds();
}

#[test]
fn the_next_backup_of_a_key_writes_its_lost_lists_again_so_that_sync_needs_no_secret() {
    let (first, second) = (Grid::up(ONE_SUPERNODE), Grid::up(ONE_SUPERNODE));
    fs::copy(second.path("grid/client.toml"), first.path("second.toml")).unwrap();
    first.shell("gridvault secret create key; head -c 6M /dev/urandom >dump").succeeds();
    first.run("put sealed dump --secret key").succeeds();
    lose(&first, lists);
    first.run("verify").succeeds();
    first.settle();
    assert!(first.status().lost_lists > 0);

    // The gateways hear of the lists with the coordinator's next probe.
    wait_until("a backup has healed the lists", || {
        first.run("put sealed dump --secret key").succeeds();
        first.status().lost_lists == 0
    });
    first.run("sync --to second.toml").succeeds();
    first.shell("gridvault --config second.toml get sealed --version 1 --secret key | cmp - dump").succeeds();
}

#[test]
fn an_erasure_names_a_node_that_is_back_and_must_keep_its_files_while_its_successor_is_down() {
    let grid = Grid::up("--nodes 14 --slots-per-node 0 --container-size 1MiB --rebuild-after 1h");
    let nights =
        "set -e; { head -c 99 /dev/urandom; printf to-be-erased; head -c 8000 /dev/urandom; } | gridvault put gone
        head -c 16M /dev/urandom | gridvault put kept";
    grid.shell(nights).succeeds();
    let owner = || vec![grid.status().supernodes[0].peers[0].clone()];
    let returning = owner();
    grid.kill(&returning);
    wait_until("it is given up", || {
        grid.shell(&format!("gridvault node forget {}; true", returning[0])).stderr.contains("Gave up")
    });
    grid.settle();
    grid.run("rm gone").succeeds();
    let successor = owner();
    grid.kill(&successor);
    grid.shell("head -c 1M /dev/urandom | gridvault put later").succeeds();
    grid.start(&returning);
    wait_until("it is back", || grid.status().nodes.iter().any(|node| node.name == returning[0] && node.up));

    let said = grid.run("gc --erase").exits(1).stderr;
    let files = grid.shell("grep -rl to-be-erased grid/data").succeeds().text();
    assert!(files.contains(&returning[0]) && said.contains(&returning[0]), "{said}{files}");
}
