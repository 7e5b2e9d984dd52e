//! `gridvault sync` between two local grids, and `--limit`.

use std::{fs, time::Instant};

use serde_json::Value;

use crate::harness::{Grid, MIB, logged_address, recipe, wait_until};

const GUIDE: &str = include_str!("../../../../docs/second-site.md");

/// The first grid's folder has both administrators' configurations, as `first.toml` and `second.toml`.
pub fn two_grids() -> (Grid, Grid) {
    let (first, second) = (Grid::up("--nodes 12"), Grid::up("--nodes 12"));
    for (grid, name) in [(&first, "first.toml"), (&second, "second.toml")] {
        fs::copy(grid.path("grid/client.toml"), first.path(name)).unwrap();
    }
    (first, second)
}

/// What a copy must have in common with its original.
fn versions(grid: &Grid) -> Vec<Vec<Value>> {
    let fields = ["domain", "key", "version", "id", "address", "time", "began", "locked_until"];
    let lines = grid.run("ls --versions --json").json_lines();
    lines.iter().map(|line| fields.iter().map(|field| line[field].clone()).collect()).collect()
}

fn totals(grid: &Grid, line: &str) -> Value {
    grid.run(&format!("{line} --json")).json_lines().pop().unwrap()
}

#[test]
fn by_the_guides_steps_everything_restores_from_the_second_grid_once_the_first_is_destroyed() {
    let (first, second) = two_grids();
    let mut steps = GUIDE.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let sh = |script: &str| first.shell(&format!("set -e; {script}")).succeeds();
    sh("gridvault token create web1 --role append --domain acme >web1.toml; export GRIDVAULT_CONFIG=web1.toml
        mkdir -p tree/deep; head -c 9M /dev/urandom >dump; cp dump monday; seq 99999 >tree/deep/numbers
        gridvault put web1/db dump --lock-for 1h; gridvault backup web1/etc tree
        echo tuesday | tee -a dump >tree/new; gridvault put web1/db dump; gridvault backup web1/etc tree");
    sh(steps.next().unwrap());
    assert_eq!((versions(&first).len(), versions(&first)), (4, versions(&second)));
    assert_eq!(second.run("ls web1/db --json").json()["origin"]["version"], 2);

    first.run("lock web1/db --for 2h").succeeds();
    // From here the first grid takes no writes.
    first.kill(&first.names("node")[..2]);
    let again = totals(&first, "--config sync-from.toml sync --to sync-to.toml");
    assert_eq!((again["versions"].as_u64(), again["updated"].as_u64()), (Some(0), Some(1)));
    assert_eq!(versions(&first), versions(&second));
    first.run("--config sync-from.toml sync --to sync-to.toml --deletions").exits(77);
    first.run("--config sync-to.toml rm web1/etc").exits(77);
    let neighbour = first.run("--config second.toml domain set default --copies-from sync-from.toml").exits(1);
    assert!(neighbour.stderr.contains("another domain"), "{}", neighbour.stderr);
    first.run("--config second.toml domain set acme --copies-from second.toml").exits(1);

    first.local("down").succeeds();
    fs::remove_dir_all(first.path("grid")).unwrap();
    sh(steps.next().unwrap());
    sh("cmp dump db.sql; diff -r tree etc; gridvault --config client.toml get web1/db --version 1 | cmp - monday");
    sh("echo wednesday >>dump");
    assert!(totals(&first, "--config client.toml put web1/db dump")["new_bytes"].as_u64().unwrap() < MIB);
    sh("export GRIDVAULT_CONFIG=client.toml; gridvault get web1/db | cmp - dump
        for night in 1 2; do date >tree/$night; gridvault backup web1/etc tree; done
        gridvault restore web1/etc later; diff -r tree later");
}

#[test]
fn by_the_guides_step_a_first_grid_gets_back_the_domain_that_it_has_lost() {
    let (first, _second) = two_grids();
    let steps = Vec::from_iter(GUIDE.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap()));
    let sh = |script: &str| first.shell(&format!("set -e; {script}")).succeeds();
    sh("gridvault token create web1 --role append --domain acme >web1.toml
        gridvault --config web1.toml put db -- echo monday");
    sh(steps[0]);
    sh("gridvault --config second.toml put --domain acme db -- echo tuesday; gridvault domain rm acme");
    sh(steps[2]);
    assert_eq!(first.run("ls --domain acme --versions --json").json_lines().len(), 2);
    sh("gridvault get --domain acme db | grep -x tuesday");
}

#[test]
fn an_administrators_sync_follows_every_domain_and_its_deletions() {
    let (first, second) = two_grids();
    first.shell("gridvault token create web1 --role write --domain acme >web1.toml").succeeds();
    first.back_up("db", recipe(1, MIB));
    assert!(first.run("sync --to first.toml").exits(1).stderr.contains("same grid"));
    first.run("--config second.toml sync --to web1.toml").exits(77);

    let follow = "sync --to second.toml --follow --every 100ms --deletions --monitor-listen 127.0.0.1:0";
    let mut follower = first.command(follow).logging_to(fs::File::create(first.path("sync.log")).unwrap()).spawn();
    let address = logged_address(&first.path("sync.log"), "serving");
    first.shell("seq 9 | gridvault --config web1.toml put db; gridvault put gone first.toml").succeeds();
    let ids =
        |grid| Vec::from_iter(versions(grid).into_iter().map(|fields| (fields[0].to_string(), fields[3].to_string())));
    let is_in_step =
        || ids(&first).len() == ids(&second).len() && ids(&first).iter().all(|id| ids(&second).contains(id));
    wait_until("all is copied", is_in_step);
    first.run("rm gone").succeeds();
    wait_until("the deletion has followed", is_in_step);
    let metrics = first.shell(&format!("curl --silent --noproxy '*' http://{address}/metrics")).succeeds().text();
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert!(metrics.contains("\ngridvault_sync_lag_seconds "), "{metrics}");
    assert!(metrics.contains("\ngridvault_sync_waiting_changes 0"), "{metrics}");

    // The first grid's versions are no copies, so nothing that the second lacks is deleted there.
    second.run("rm db --domain acme").succeeds();
    assert_eq!(totals(&first, "--config second.toml sync --to first.toml --deletions")["deleted"], 0);
    assert_eq!(totals(&first, "sync --to second.toml")["versions"], 0);
    assert_eq!(totals(&first, "sync db --to second.toml --domain acme --again")["versions"], 1);

    let sealed =
        "set -e; gridvault secret create key; head -c 9M /dev/urandom >dump; gridvault put sealed dump --secret key
        gridvault sync --to second.toml; export GRIDVAULT_CONFIG=second.toml
        gridvault get sealed --secret key | cmp - dump; echo more >>dump";
    first.shell(sealed).succeeds();
    assert!(totals(&first, "--config second.toml put sealed dump --secret key")["new_bytes"].as_u64().unwrap() < MIB);
    first.run("--config second.toml sync sealed --to first.toml").succeeds();
    first.shell("gridvault get sealed --secret key | cmp - dump").succeeds();
}

#[test]
fn no_command_moves_more_than_its_limit() {
    let (first, _second) = two_grids();
    first.shell("head -c 1M /dev/urandom >noise; (echo 'limit = \"1MiB\"'; cat first.toml) >slow.toml").succeeds();
    for line in ["put k noise --limit 1MiB", "--config slow.toml get k back", "sync --to second.toml --limit 1MiB/s"] {
        let began = Instant::now();
        first.run(line).succeeds();
        assert!(began.elapsed().as_millis() >= 800, "{line}");
    }
    first.shell("cmp noise back").succeeds();
    first.run("ls --limit 10").exits(2);
}

#[test]
fn the_token_that_has_copied_a_set_id_program_is_not_its_writer() {
    let (first, _second) = two_grids();
    let copy =
        "set -e; gridvault token create web1 --role append >web1.toml; mkdir tree; install -m 4755 /bin/true tree
        gridvault --config web1.toml backup root tree; gridvault sync --to second.toml";
    first.shell(copy).succeeds();
    assert!(first.run("--config second.toml restore root refused").exits(1).stderr.contains("--set-id"));
    first.shell("gridvault --config second.toml restore root kept --set-id keep && test -u kept/true").succeeds();
}

#[test]
fn a_wrong_date_of_an_older_version_puts_no_copy_behind_it() {
    let (first, second) = two_grids();
    let restart = |grid: &Grid, clock: &str| {
        grid.local("down").succeeds();
        grid.shell(&crate::clocks::with_clock(clock, "local up --dir grid")).succeeds();
    };
    let get =
        |grid: &Grid, option: &str| String::from_utf8(grid.run(&format!("get db {option}")).succeeds().stdout).unwrap();
    restart(&first, "+1h");
    first.run("put db -- echo monday").succeeds();
    restart(&first, "+0");
    first.run("put db -- echo tuesday").succeeds();
    assert_eq!(get(&first, ""), "tuesday\n");
    second.run("put db -- echo wednesday").succeeds();
    [&first, &second].into_iter().for_each(|grid| restart(grid, "+2h"));
    let syncs = "gridvault --config second.toml sync --to first.toml && gridvault sync --to second.toml";
    first.shell(syncs).succeeds();
    assert_eq!([&first, &second].map(|grid| get(grid, "")), ["wednesday\n"; 2]);
    first.run("put db -- echo thursday").succeeds();
    first.shell(syncs).succeeds();
    assert_eq!([&first, &second].map(|grid| get(grid, "")), ["thursday\n"; 2]);
}
