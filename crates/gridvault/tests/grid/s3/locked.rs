//! S3's clients in a domain that locks every new version.

use super::{Second, Shell};
use crate::harness::{Grid, wait_until};

fn tenant(grid: &Grid, lock: &str) -> &'static str {
    grid.token("app", "--role write --domain acme");
    grid.run(&format!("domain set acme --lock-for {lock}")).succeeds();
    "export $(gridvault s3 env --config app.toml);"
}

#[test]
fn restic_rclone_and_governance_work_under_a_domains_lock() {
    let grid = Grid::up("--nodes 12");
    let as_app = tenant(&grid, "7d");
    Shell::new(&grid).run(&format!(
        r#"{as_app} mkdir data; echo a >data/a; echo b >data/b
           restic init; restic backup data; test -z "$(restic list locks --no-lock -q)"; restic check
           rclone sync data :s3:mirror; rm data/b; rclone sync --retries 1 data :s3:mirror; test "$(rclone lsf :s3:mirror)" = a
           test "$(gridvault get mirror/b --version 1)" = b
           aws s3api create-bucket --bucket worm --object-lock-enabled-for-bucket; aws s3api put-object --bucket worm --key a
           retain() {{ aws s3api put-object-retention --bucket worm --key a --retention Mode=$1,RetainUntilDate=$(date -Iseconds -d "$2 days"); }}
           grep AccessDenied <(retain GOVERNANCE 6 2>&1); retain GOVERNANCE 30; retain GOVERNANCE 60"#
    ));
    assert!(!grid.run("log --by app").succeeds().text().contains("failed to delete"));
}

#[test]
fn what_was_overwritten_or_deleted_is_freed_once_its_lock_has_ended() {
    let grid = Grid::up("--nodes 12");
    let (as_app, shell) = (tenant(&grid, "2s"), Shell::new(&grid));
    let put = |key| format!("aws s3api put-object --bucket dumps --key {key} --body app.toml;");
    shell.run(&format!("{as_app} aws s3 mb s3://dumps; {} sleep 3", put("db")));
    grid.run("domain set acme --lock-for 1h").succeeds();
    grid.token("appender", "--role append --domain acme");
    shell.run(&format!("export $(gridvault s3 env --config appender.toml); {} {as_app} {}", put("db"), put("db")));
    assert_eq!(grid.versions("dumps/db"), [2, 3]);

    grid.run("domain set acme --lock-for 20s").succeeds();
    shell.run(&format!("{as_app} {} aws s3 rm s3://dumps/gone; {}", put("gone"), put("twice").repeat(2)));
    // This endpoint sweeps every second.
    let _hasty = Second::start(&grid, "--abandon-after 4s");
    wait_until("they are freed", || grid.run("ls dumps/ --versions --json").json_lines().len() == 3);
    assert_eq!([grid.versions("dumps/db"), grid.versions("dumps/twice")], [vec![2, 3], vec![2]]);
}
