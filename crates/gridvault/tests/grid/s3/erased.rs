//! An erasure leaves nothing of a deleted object, or says where it may have.

use super::Shell;
use crate::harness::{Grid, wait_until};

#[test]
fn an_erasure_removes_metadata_and_tags_and_names_the_folders_that_it_has_left() {
    let grid = Grid::up("--nodes 12 --disks-per-node 2");
    // Beside a large checkpoint, a short log is not worth trimming.
    grid.shell("for n in $(seq 40); do gridvault put $(printf %02000d $n) -- echo & done; wait; gridvault gc")
        .succeeds();
    Shell::new(&grid).run(
        "aws s3 mb s3://scans
         aws s3api put-object --bucket scans --key scan --metadata note=PATIENT-4711 --tagging note=PATIENT-4711
         aws s3 rm s3://scans/scan
         gridvault put $'.gridvault/s3/parts/scans/scan\\001'$(printf %032d 0)/00001 -- echo surplus",
    );
    let holders = || grid.shell("grep -rl PATIENT-4711 grid/data").text();
    assert_ne!(holders(), "");
    grid.run("gc --erase").succeeds();
    assert_eq!(holders(), "");
    assert!(grid.run("ls .gridvault/s3/parts/ --json").json_lines().is_empty());

    let node = ["node-03".to_owned()];
    grid.kill(&node);
    grid.shell("cd grid/data/node-03; mv disk-2 unmounted; install -D disk-1/identity disk-1/set-aside/1/identity")
        .succeeds();
    grid.start(&node);
    grid.settle();
    let said = grid.run("gc --erase").exits(1).stderr;
    assert!(said.contains("disk-2 on node-03") && said.contains("disk-1/set-aside/ on node-03"), "{said}");

    grid.shell("rm -r grid/data/node-03/disk-1/set-aside").succeeds();
    wait_until("the node has noticed", || !grid.run("status --json").text().contains("set-aside"));
    assert!(!grid.run("gc --erase").exits(1).stderr.contains("set-aside"));
}

/// A client has died in its first try to upload the object.
#[test]
fn an_erasure_fails_while_an_open_upload_may_keep_a_deleted_objects_bytes() {
    let grid = Grid::up("--nodes 12");
    let s3 = Shell::new(&grid);
    s3.run(
        "for n in $(seq 100); do head -c 999 /dev/urandom; printf PATIENT-4711; done >scan; aws s3 mb s3://scans
         aws s3api create-multipart-upload --bucket scans --key scan --query UploadId --output text >id
         aws s3api upload-part --bucket scans --key scan --upload-id $(cat id) --part-number 1 --body scan
         aws s3 cp scan s3://scans/scan; aws s3 rm s3://scans/scan",
    );
    let holders = || grid.shell("grep -rl PATIENT-4711 grid/data").text();
    let said = grid.run("gc --erase").exits(1).stderr;
    assert!(said.contains("upload of scans/scan") && !holders().is_empty(), "{said}");
    s3.run("aws s3api abort-multipart-upload --bucket scans --key scan --upload-id $(cat id)");
    grid.run("gc --erase").succeeds();
    assert_eq!(holders(), "");
}
