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

#[test]
fn put_and_backup_get_the_default_retention_of_their_bucket() {
    let grid = Grid::up("--nodes 12");
    grid.token("app", "--role write --domain acme");
    grid.token("brief", "--role append --domain acme --prefix worm/brief --longest-lock 1d");
    Shell::new(&grid).run(
        r#"export $(gridvault s3 env --config app.toml); mkdir data; echo a >data/a; aws s3 mb s3://plain
           for pair in worm:COMPLIANCE governed:GOVERNANCE; do
               aws s3api create-bucket --bucket ${pair%:*} --object-lock-enabled-for-bucket
               aws s3api put-object-lock-configuration --bucket ${pair%:*} --object-lock-configuration \
                   "ObjectLockEnabled=Enabled,Rule={DefaultRetention={Mode=${pair#*:},Days=30}}"
           done"#,
    );
    let days_of = |key: &str| {
        let root = grid.run(&format!("ls {key} --json")).json();
        let time = |field: &str| root[field].as_str().map(|it| humantime::parse_rfc3339(it).unwrap());
        let days =
            |until| (time(until)?.duration_since(time("time")?).unwrap().as_secs_f64() / 86_400.0).round().into();
        (days("locked_until"), days("held_until"))
    };
    for bucket in ["worm", "governed", "plain"] {
        grid.run_as("app", &format!("put {bucket}/db -- echo dump")).succeeds();
        grid.run_as("app", &format!("backup {bucket}/files data")).succeeds();
    }
    for key in ["db", "files"] {
        let days = ["worm", "governed", "plain"].map(|bucket| days_of(&format!("{bucket}/{key}")));
        assert_eq!(days, [(Some(30.0), None), (None, Some(30.0)), (None, None)]);
    }
    grid.run_as("app", "rm worm/db").exits(77);
    grid.run_as("app", "rm governed/db").exits(77);

    assert!(
        grid.run_as("app", "put worm/db --replace -- echo later").succeeds().stderr.contains("older versions stay")
    );
    assert_eq!(grid.versions("worm/db"), [1, 2]);
    grid.run_as("app", "put worm/own --lock-for 2d -- echo dump").succeeds();
    assert!(grid.run_as("brief", "put worm/brief -- echo dump").succeeds().stderr.contains("--longest-lock"));
    // Each domain has buckets of its own.
    grid.run("put worm/other -- echo dump").succeeds();
    assert_eq!(["own", "brief", "other"].map(|key| days_of(&format!("worm/{key}")).0), [Some(2.0), Some(1.0), None]);
}

#[test]
fn only_a_snapshot_of_restic_counts_for_the_morning_check() {
    let grid = Grid::up("--nodes 12");
    grid.token("app", "--role write --domain acme --expect-every 26h");
    let restic = |line: &str| {
        Shell::new(&grid).run(&format!("export $(gridvault s3 env --config app.toml); {line}"));
        grid.run("overdue --all --json").json()["last"].clone()
    };
    let first =
        restic("mkdir data; seq 1000 >data/a; restic init; restic backup data; seq 9 >data/a; restic backup data");
    assert!(!first.is_null());
    let upkeep = "restic check; restic forget --keep-last 1 --prune --max-unused 0
                  if restic backup data --parent 0123456789abcdef; then false; fi";
    assert_eq!(restic(upkeep), first);
    assert_ne!(restic("sleep 1; restic backup data"), first);
}
