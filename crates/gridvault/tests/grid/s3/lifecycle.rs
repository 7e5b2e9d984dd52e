//! Lifecycle rules, through boto3, on a grid whose clocks are moved on.

use std::fs;

use super::{Second, Shell};
use crate::{
    expiring::{faketime, grid_with_a_time_server},
    harness::{Grid, wait_until},
};

#[test]
fn lifecycle_rules_go_by_the_guarded_time_and_outlast_a_node() {
    let grid = grid_with_a_time_server("now");
    grid.token("appender", "--role append");
    let step = |shell: &Shell, name: &str| shell.run(&format!("boto3_tests -p lifecycle.py -k {name}"));
    let (_serving, shell) = Second::start(&grid, "");
    // What is written while the clocks are behind is not old for that.
    grid.shell("./clock 'last year'").succeeds();
    step(&shell, "set_up");
    shell.run("export $(gridvault s3 env --config appender.toml); boto3_tests -p lifecycle.py -k append_token");
    grid.shell("./clock '10 days'").succeeds();
    // An endpoint that gives uploads up so soon also applies the rules every second.
    let hasty = Second::start(&grid, "--abandon-after 4s");
    step(&shell, "no_time_has_passed");
    drop(hasty);

    shell.run("./clock now; aws s3api create-multipart-upload --bucket plain --key tmp/upload; ./clock '10 days'");
    grid.shell(&format!("{} FAKETIME=+10d gridvault clock --confirm --accept-misdated", faketime())).succeeds();
    let (hasty, _) = Second::start(&grid, "--abandon-after 4s");
    let victim = &grid.names("node")[5..6];
    grid.kill(victim);
    grid.start(victim);
    step(&shell, "ten_days_have_passed");
    wait_until("the upload is aborted", || fs::read_to_string(&hasty.1).unwrap().contains("a lifecycle rule aborts"));
    assert!(grid.run("log --by (retention)").succeeds().text().contains("deleted plain/tmp/old"));
}

#[test]
fn a_rule_hides_nothing_that_was_written_at_another_site() {
    let (first, second) = (grid_with_a_time_server("now"), Grid::up("--nodes 12"));
    fs::copy(second.path("grid/client.toml"), first.path("second.toml")).unwrap();
    let sync_both_ways = || {
        first.run("sync --to second.toml").succeeds();
        first.run("--config second.toml sync --to grid/client.toml").succeeds();
    };
    let step = |shell: &Shell, name: &str| shell.run(&format!("boto3_tests -p lifecycle.py -k {name}"));
    let (_hasty, at_first) = Second::start(&first, "--abandon-after 4s");
    let at_second = Shell::new(&second);

    step(&at_first, "an_object_is_to_expire");
    sync_both_ways();
    step(&at_second, "another_is_written");
    sync_both_ways();
    step(&at_second, "the_object_is_overwritten");
    first
        .shell(&format!("./clock '10 days'; {} FAKETIME=+10d gridvault clock --confirm --accept-misdated", faketime()))
        .succeeds();
    step(&at_first, "only_the_original_expires");
    sync_both_ways();
    step(&at_first, "the_later_writes_are_current");
    step(&at_second, "the_later_writes_are_current");
}
