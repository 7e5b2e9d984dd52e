//! `expire` goes by the grid's clocks and the user's calendar, and a stolen `append` token cannot steer it.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use crate::harness::{Grid, MIB, recipe, wait_until};

const DAY: i64 = 24 * 3600;

pub fn faketime() -> String {
    let library = format!("/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1", std::env::consts::ARCH);
    format!("LD_PRELOAD={library} FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1")
}

/// A grid all of whose nodes follow one time server, which `./clock TIME` sets. Clients keep the true time.
pub fn grid_with_a_time_server(time: &str) -> Grid {
    let grid = Grid::up("--nodes 12");
    grid.local("down").succeeds();
    let clock = "printf '%+d\\n' $(($(date -u -d \"$1\" +%s) - $(date +%s))) >offset.new && mv offset.new offset";
    fs::write(grid.path("clock"), format!("#!/bin/sh\n{clock}\n")).unwrap();
    grid.shell(&format!("chmod +x clock; ./clock '{time}'")).succeeds();
    let server = "FAKETIME_TIMESTAMP_FILE=$PWD/offset FAKETIME_NO_CACHE=1";
    grid.shell(&format!("{} {server} gridvault local up --dir grid", faketime())).succeeds();
    grid
}

#[test]
fn a_backup_belongs_to_the_local_day_on_which_it_began() {
    let grid = grid_with_a_time_server("2027-07-01 12:00");
    // These end before and after midnight in turn. Each waits until the grid has told it the time.
    for (night, minutes) in (1..=4).zip([70, 50, 70, 50]) {
        let (start, put) = (format!("2027-07-0{night} 23:00 UTC"), "gridvault put db -- sh -c");
        let dump = format!("echo night {night}; sleep 2; ./clock '{start} + {minutes} minutes'");
        grid.shell(&format!("./clock '{start}'; {put} \"{dump}\"")).succeeds();
    }
    grid.shell("TZ=UTC gridvault expire db --keep-daily 7").succeeds();
    assert_eq!(grid.versions("db"), [1, 2, 3, 4]);

    // It is still the 5th of July by UTC, and the 6th in Berlin.
    for time in ["2027-07-05 21:30", "2027-07-05 22:30"] {
        grid.shell(&format!("./clock '{time}'; gridvault put web -- echo page")).succeeds();
    }
    grid.shell("TZ=Europe/Berlin gridvault expire web --keep-daily 7").succeeds();
    grid.shell("TZ=UTC gridvault expire web --keep-daily 7 --timezone Europe/Berlin").succeeds();
    assert!(grid.shell("TZ=Europe/Berlni gridvault expire web --keep-daily 7").exits(1).stderr.contains("Berlni"));
    grid.run("expire web --keep-daily 7 --timezone Mars").exits(2);
    assert_eq!(grid.versions("web"), [1, 2]);
    grid.shell("TZ=UTC gridvault expire web --keep-daily 7").succeeds();
    assert_eq!(grid.versions("web"), [2]);
}

#[test]
fn a_client_s_clock_judges_no_lock() {
    let grid = Grid::up("--nodes 12");
    for line in ["put a --lock-for 1h -- echo old", "put b -- echo old", "put a -- echo new", "put b -- echo new"] {
        grid.run(line).succeeds();
    }
    let said = grid.shell(&format!("{} FAKETIME=+2h gridvault expire '' --keep-last 1", faketime())).succeeds();
    assert!(said.text().contains("(locked)"), "{}", said.text());
    assert_eq!([grid.versions("a").len(), grid.versions("b").len()], [2, 1]);
}

#[test]
fn ls_tells_an_ended_lock_from_one_in_force_by_the_grid_s_clocks() {
    let grid = Grid::up("--nodes 12");
    grid.run("put a --allow-empty --lock-for 1s").succeeds();
    grid.run("put b --allow-empty --lock-for 1h").succeeds();
    let ls = |shift: &str| grid.shell(&format!("{} FAKETIME={shift} gridvault ls", faketime())).succeeds().text();
    wait_until("the short lock has ended", || ls("-2h").contains("a  (lock ended 2"));
    assert!(ls("+2h").contains("b  (lock until 2"));
}

#[test]
fn a_wrong_time_server_ends_no_lock() {
    let grid = grid_with_a_time_server("now");
    for line in ["put a --lock-for 30d -- echo old", "put b -- echo old", "put a -- echo new", "put b -- echo new"] {
        grid.run(line).succeeds();
    }
    grid.shell("./clock 'next year'").succeeds();
    assert!(grid.run("rm a").exits(77).stderr.contains("set ahead"));
    assert!(grid.command("expire --keep-last 1").argument("").run().succeeds().text().contains("(locked)"));
    assert_eq!([grid.versions("a").len(), grid.versions("b").len()], [2, 1]);

    // Nodes that start with such clocks cannot tell that from a year without power.
    grid.local("down").succeeds();
    grid.shell(&format!("{} FAKETIME=+365d gridvault local up --dir grid", faketime())).succeeds();
    grid.kill(&grid.peers(0)[..1]);
    assert!(grid.run("status").text().contains("clock --confirm"));
    grid.run("clock --confirm").exits(1);
    grid.up_again();
    assert!(grid.run("rm a").exits(77).stderr.contains("clock --confirm"));
    grid.shell(&format!("{} FAKETIME=+365d gridvault clock --confirm --accept-misdated", faketime())).succeeds();
    grid.run("rm a").succeeds();
}

#[test]
fn an_append_token_s_versions_push_none_out_for_a_week() {
    let grid = grid_with_a_time_server("now");
    grid.token("victim", "--role append");
    for key in ["db", "web"].repeat(4) {
        grid.run_as("victim", &format!("put {key} --allow-empty")).succeeds();
    }
    // Neither clocks that were behind nor clocks that are ahead shorten the week.
    grid.shell("./clock 'last year'").succeeds();
    (0..2).for_each(|_| drop(grid.run_as("victim", "put mail --allow-empty").succeeds()));
    for time in ["now", "next year"] {
        grid.shell(&format!("./clock '{time}'; gridvault expire '' --keep-last 1")).succeeds();
        assert_eq!([grid.versions("db").len(), grid.versions("mail").len()], [4, 2]);
    }
    let expire_after = |seconds: i64| {
        let confirm = format!("{} FAKETIME=+{seconds} gridvault clock --confirm --accept-misdated", faketime());
        grid.shell(&format!("./clock '{seconds} seconds'; {confirm} && gridvault expire db --keep-last 3"))
    };
    assert!(expire_after(7 * DAY - 600).succeeds().stderr.contains("--now"));
    assert_eq!(grid.versions("db").len(), 4);
    grid.run_as("victim", "expire db --keep-last 9").exits(77);
    grid.token("auditor", "--role read");
    assert!(grid.run_as("auditor", "expire db --keep-last 1 --now --dry-run").succeeds().text().contains("delete"));
    grid.run("expire web --keep-last 3 --now").succeeds();
    assert_eq!(grid.versions("web").len(), 3);
    expire_after(7 * DAY + 600).succeeds();
    assert_eq!(grid.versions("db").len(), 3);
}

#[test]
fn a_grid_that_cannot_write_still_says_what_would_expire() {
    let grid = Grid::up("--nodes 12");
    (0..6).for_each(|night| drop(grid.back_up(["db", "web"][night as usize % 2], recipe(night, MIB))));
    grid.kill(&grid.names("coordinator"));
    grid.kill(&grid.names("node")[3..4]);
    let lines = grid.command("expire --keep-last 2 --dry-run --json").argument("").run().json_lines();
    assert_eq!(Vec::from_iter(lines.iter().map(|line| line["keep"] == true)), [false, true, true].repeat(2));
}

#[test]
fn expiry_beside_backups_and_dying_nodes_always_leaves_the_newest() {
    let grid = Grid::up("--nodes 16 --epoch-every 2s");
    let (keys, nodes, is_over) = (["db", "mail", "web"], grid.names("node"), AtomicBool::new(false));
    let nights = thread::scope(|scope| {
        let (grid, is_over) = (&grid, &is_over);
        let until_over = move || (0..).take_while(move |turn| *turn < 4 || !is_over.load(Relaxed));
        let writers = [0, 1, 2].map(|client| {
            let back_up = move |night: u64| grid.back_up(keys[client], recipe(night * 3 + client as u64, 3 * MIB));
            scope.spawn(move || Vec::from_iter(until_over().map(back_up)))
        });
        let expire = move || grid.command("expire --keep-last 2").argument("").run().succeeds();
        scope.spawn(move || until_over().for_each(|_| drop(expire())));
        let nodes = &nodes;
        let faults = scope.spawn(move || {
            for victims in nodes.chunks(2).take(3) {
                grid.kill(victims);
                grid.run("gc").succeeds();
                grid.start(victims);
            }
        });
        let outcome = faults.join();
        is_over.store(true, Relaxed);
        outcome.unwrap();
        writers.map(|writer| writer.join().unwrap())
    });
    grid.command("expire --keep-last 2").argument("").run().succeeds();
    grid.run("gc --audit").succeeds();
    for (key, nights) in keys.into_iter().zip(nights) {
        assert_eq!(grid.versions(key).len(), 2);
        grid.assert_restores(&nights[nights.len() - 2..]);
    }
}
