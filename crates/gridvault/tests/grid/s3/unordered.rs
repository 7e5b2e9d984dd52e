//! Two grids have written a key, and only a date says which version is the newest.

use super::Shell;
use crate::{clocks::with_clock, harness::Grid, second_site::two_grids};

/// The first grid has Tuesday's backup. The second has Wednesday's, which it has dated two hours behind.
fn tuesday_and_wednesday() -> (Grid, Grid) {
    let (first, second) = two_grids();
    second.local("down").succeeds();
    second.shell(&with_clock("-2h", "local up --dir grid")).succeeds();
    first.run("put dumps/db -- echo tuesday").succeeds();
    second.run("put dumps/db -- echo wednesday").succeeds();
    first.run("--config second.toml sync --to first.toml").succeeds();
    first.run("--config first.toml sync --to second.toml").succeeds();
    (first, second)
}

#[test]
fn no_command_names_a_newest_version_and_none_expires_until_the_next_backup() {
    let (first, second) = tuesday_and_wednesday();
    for grid in [&first, &second] {
        grid.run("expire dumps/db --keep-last 1 --now").succeeds();
        assert_eq!(grid.versions("dumps/db"), [1, 2]);
        for line in ["get dumps/db", "get dumps/db --last-known", "get dumps/db --at now", "verify dumps/db"] {
            let said = grid.run(line).exits(1).stderr;
            assert!(said.contains("version 1, of") && said.contains("version 2, of"), "{line}: {said}");
        }
        let listed = grid.run("ls").succeeds();
        assert!(listed.text().contains("may not be the newest") && listed.stderr.contains("version 1, of"));
        assert_eq!(grid.run("ls --json").json_lines()[0]["contested"], true);
    }

    first.run("put dumps/db --replace -- echo thursday").succeeds();
    first.run("--config first.toml sync --to second.toml").succeeds();
    second.run("expire dumps/db --keep-last 1 --now").succeeds();
    for grid in [&first, &second] {
        assert_eq!(grid.run("get dumps/db").succeeds().stdout, b"thursday\n");
    }
}

#[test]
fn a_sync_leaves_no_version_out_for_its_date_alone() {
    let (first, second) = two_grids();
    second.local("down").succeeds();
    second.shell(&with_clock("-2h", "local up --dir grid")).succeeds();
    first.run("domain set default --keep-last 1").succeeds();
    first.run("put db -- echo tuesday").succeeds();
    second.run("put db -- echo wednesday").succeeds();
    first.run("--config second.toml sync --to first.toml").succeeds();
    assert_eq!(first.versions("db"), [1, 2]);
}

#[test]
fn the_doubt_ends_with_the_removal_of_either_version() {
    let (first, second) = tuesday_and_wednesday();
    for (grid, left) in [(&first, "wednesday\n"), (&second, "tuesday\n")] {
        grid.run("rm dumps/db --version 1").succeeds();
        assert_eq!(grid.run("get dumps/db").succeeds().stdout, left.as_bytes());
    }
}

#[test]
fn s3_and_a_mount_give_either_version_only_by_its_number() {
    let (first, _second) = tuesday_and_wednesday();

    let through_s3 = r#"python3 - <<'E'
import boto3, botocore, os
s3 = boto3.client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])
assert s3.get_object(Bucket="dumps", Key="db", VersionId="2")["Body"].read() == b"wednesday\n"
assert [it["ETag"] for it in s3.list_objects_v2(Bucket="dumps")["Contents"]] == ['"contested"']
assert [it["IsLatest"] for it in s3.list_object_versions(Bucket="dumps")["Versions"]] == [False, False]
try:
    raise SystemExit(s3.get_object(Bucket="dumps", Key="db")["Body"].read())
except botocore.exceptions.ClientError as error:
    assert "nothing proves which came later" in str(error), error
E"#;
    Shell::new(&first).run(through_s3);

    let through_a_mount = "mkdir shown; gridvault mount shown & trap 'umount -l shown' EXIT
        until mountpoint -q shown; do kill -0 $! || exit; sleep 0.1; done
        ! cat shown/dumps/db/latest && cat shown/dumps/db/2";
    let Some(outcome) = first.shell_with_mounts(through_a_mount) else { return };
    assert_eq!(outcome.succeeds().stdout, b"wednesday\n");
}
