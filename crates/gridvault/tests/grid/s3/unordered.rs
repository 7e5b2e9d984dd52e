//! Two grids have written a key, and only a wrong date says which version is the newest.

use super::{Shell, faketime};
use crate::{clocks::with_clock, harness::Grid, second_site::two_grids};

/// Monday's backup is dated an hour ahead. Only the second grid has Wednesday's.
fn monday_to_wednesday() -> (Grid, Grid) {
    let (first, second) = two_grids();
    let restart = |grid: &Grid, clock: &str| {
        grid.local("down").succeeds();
        grid.shell(&with_clock(clock, "local up --dir grid")).succeeds();
    };
    restart(&first, "+1h");
    first.run("put dumps/db -- echo monday").succeeds();
    restart(&first, "+0");
    first.run("put dumps/db -- echo tuesday").succeeds();
    second.run("put dumps/db -- echo wednesday").succeeds();
    restart(&first, "+2h");
    (first, second)
}

#[test]
fn no_deletion_of_the_misdated_version_makes_the_newest_pass_for_certain() {
    let (first, second) = monday_to_wednesday();
    let mirror = "--config first.toml sync --to second.toml --deletions";
    first.run(mirror).succeeds();
    first.run("rm dumps/db --version 1").succeeds();
    assert!(first.run(mirror).exits(1).stderr.contains("may be newer"));
    second.run("expire dumps/db --keep-last 1 --now").succeeds();
    second.run("rm dumps/db --version 2").exits(1);
    assert!(second.run("get dumps/db").exits(1).stderr.contains("a clock was wrong"));

    second.run("rm dumps/db --version 3").succeeds();
    second.run("rm dumps/db --version 2").succeeds();
    assert_eq!(second.run("get dumps/db").succeeds().stdout, b"wednesday\n");
}

#[test]
fn s3_and_a_mount_give_either_version_only_by_its_number() {
    let (first, _second) = monday_to_wednesday();
    first.run("--config second.toml sync --to first.toml").succeeds();

    let through_s3 = r#"python3 - <<'E'
import boto3, botocore, os
s3 = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
assert s3.get_object(Bucket="dumps", Key="db", VersionId="3")["Body"].read() == b"wednesday\n"
try:
    raise SystemExit(s3.get_object(Bucket="dumps", Key="db")["Body"].read())
except botocore.exceptions.ClientError as error:
    assert "a clock was wrong" in str(error), error
E"#;
    Shell::new(&first).run(&format!("LD_PRELOAD={} FAKETIME=+2h {through_s3}", faketime()));

    let through_a_mount = "mkdir shown; gridvault mount shown & trap 'umount -l shown' EXIT
        until mountpoint -q shown; do kill -0 $! || exit; sleep 0.1; done
        cat shown/dumps/db/latest || cat shown/dumps/db/3";
    let Some(outcome) = first.shell_with_mounts(through_a_mount) else { return };
    assert_eq!(outcome.succeeds().stdout, b"wednesday\n");
}
