//! A few wrong clocks change no answer.

use crate::{expiring::grid_with_a_time_server, harness::Grid};

/// Runs a command, and all that it starts, with a wall clock that is off by `error`.
pub fn with_clock(error: &str, line: &str) -> String {
    let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    format!("LD_PRELOAD={library} FAKETIME={error} FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1 gridvault {line}")
}

#[test]
fn four_wrong_clocks_lift_no_lock_and_hide_nothing_in_the_audit_log() {
    let grid = Grid::up("--nodes 12");
    // Every command goes through a gateway whose clock is wrong.
    let config = gridvault_grpc::ClientConfig::read(&grid.path("grid/client.toml")).unwrap();
    let config = gridvault_grpc::ClientConfig { gateways: vec![grid.endpoint()], discover: false, ..config };
    std::fs::write(grid.path("one.toml"), config.text().unwrap()).unwrap();
    for (turn, error) in [(1, "-365d"), (2, "+365d")] {
        let restart = "local restart node-01 node-02 node-03 node-04 coordinator-1 --dir grid";
        grid.shell(&with_clock(error, restart)).succeeds();
        let run = |line: &str| grid.shell(&with_clock(error, &format!("--config one.toml {line}")));
        run("put ledger --lock-for 1d -- echo precious").succeeds();
        (1..=turn).for_each(|version| drop(run(&format!("rm ledger --version {version}")).exits(77)));
        run(&format!("token create heir-{turn} --role admin")).succeeds();

        let log = run("log --since 1d").succeeds().text();
        assert_eq!(log.matches("created the admin token heir").count(), turn, "{log}");
    }
    assert_eq!(grid.versions("ledger"), [1, 2]);
}

#[test]
fn a_confirmation_ends_no_lock_that_was_set_before_the_clocks_made_up_for_an_outage() {
    let grid = grid_with_a_time_server("now");
    grid.run("put ledger --lock-for 7d -- echo precious").succeeds();
    grid.shell("./clock '10 days'").succeeds();
    assert!(grid.shell(&with_clock("+10d", "clock --confirm")).exits(1).stderr.contains("1 version may have been"));
    grid.run("rm ledger").exits(77);

    grid.run("lock ledger --for 7d").succeeds();
    grid.shell(&with_clock("+10d", "clock --confirm --accept-misdated")).succeeds();
    grid.run("rm ledger").exits(77);
    assert!(!grid.run("clock").succeeds().stderr.contains("warning"));
}

#[test]
fn a_confirmation_ends_no_lock_unasked_if_the_clocks_were_mended_while_the_nodes_were_down() {
    let grid = Grid::up("--nodes 12");
    grid.run("put ledger --lock-for 7d -- echo precious").succeeds();
    grid.local("down").succeeds();
    grid.shell(&with_clock("+10d", "local up --dir grid")).succeeds();
    assert!(grid.shell(&with_clock("+10d", "clock --confirm")).exits(1).stderr.contains("the locks of 1 version"));
    grid.run("rm ledger").exits(77);

    grid.run("lock ledger --for 7d").succeeds();
    grid.shell(&with_clock("+10d", "clock --confirm --accept-misdated")).succeeds();
    grid.run("rm ledger").exits(77);
}

#[test]
fn a_policy_is_applied_though_the_nodes_machines_lack_its_zone() {
    let grid = Grid::up("--nodes 12");
    grid.local("down").succeeds();
    // An empty database would be passed over for the bundled one.
    let zone = "TZif$(printf '%.0s\\0' $(seq 35))\\1\\0\\0\\0\\4\\0\\0\\0\\0\\0\\0UTC\\0";
    grid.shell(&format!("mkdir zones; printf \"{zone}\" >zones/UTC; TZDIR=$PWD/zones gridvault local up --dir grid"))
        .succeeds();
    for line in
        ["put db -- echo old", "put db -- echo new", "domain set default --keep-last 1 --timezone US/Eastern", "gc"]
    {
        grid.run(line).succeeds();
    }
    assert_eq!(grid.versions("db"), [2]);
}

#[test]
fn a_version_that_was_dated_wrongly_neither_expires_early_nor_is_passed_over() {
    let grid = grid_with_a_time_server("now");
    let nights = "for night in 1 2 3; do
            for pair in 'behind 60 days ago' 'ahead 10 days'; do
                [ $night != 2 ] || ./clock \"${pair#* }\"
                gridvault put ${pair%% *} -- echo $night; ./clock now
            done
            sleep 1; date -u +%FT%TZ >after-$night; sleep 2
        done";
    grid.shell(&format!("set -e; {nights}")).succeeds();
    grid.run("expire behind --keep-within 30d").succeeds();
    assert_eq!(grid.versions("behind"), [1, 2, 3]);
    let said = grid.shell("gridvault get ahead --at $(cat after-2)").exits(1).stderr;
    assert!(said.contains("version 2") && said.contains("a clock was wrong"), "{said}");
    assert_eq!(grid.shell("gridvault get ahead --at $(cat after-3)").succeeds().stdout, b"3\n");
}

#[test]
fn a_slow_backup_replaces_none_that_began_after_it_whatever_the_clocks_said() {
    let grid = grid_with_a_time_server("now");
    for (key, error) in [("ahead", "1 hour"), ("behind", "1 hour ago")] {
        let slow = "head -c 20M /dev/urandom; touch begun; until test -e go; do sleep 0.1; done";
        grid.shell(&format!(
            "set -e; rm -f begun go; gridvault put {key} -- echo old; gridvault put {key} --replace -- sh -c '{slow}' &
             until test -e begun; do sleep 0.1; done
             ./clock '{error}'; gridvault put {key} -- echo later; ./clock now; touch go; wait $!"
        ))
        .succeeds();
        assert_eq!(grid.versions(key), [2, 3]);
    }
}
