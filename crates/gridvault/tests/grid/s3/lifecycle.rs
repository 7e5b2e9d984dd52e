//! Lifecycle rules, through boto3, on a grid whose clocks are moved on.

use std::fs;

use super::{Second, Shell};
use crate::{
    expiring::{faketime, grid_with_a_time_server},
    harness::wait_until,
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
    grid.shell(&format!("{} FAKETIME=+10d gridvault clock --confirm", faketime())).succeeds();
    let (hasty, _) = Second::start(&grid, "--abandon-after 4s");
    let victim = &grid.names("node")[5..6];
    grid.kill(victim);
    grid.start(victim);
    step(&shell, "ten_days_have_passed");
    wait_until("the upload is aborted", || fs::read_to_string(&hasty.1).unwrap().contains("a lifecycle rule aborts"));
    assert!(grid.run("log --by (retention)").succeeds().text().contains("deleted plain/tmp/old"));
}
