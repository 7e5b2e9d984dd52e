//! Six disks of a supernode are gone for good, and the operator abandons it (R22).

use gridvault_api::Key;

use super::Shell;
use crate::harness::{Grid, wait_until};

/// A name for which `key` lies in the supernode with the prefix 0, or in the other.
fn name(stem: &str, is_lost: bool, key: impl Fn(&str) -> String) -> String {
    let lies_there = |name: &String| (key(name).parse::<Key>().unwrap().address().0[0] < 128) == is_lost;
    (0..).map(|number| format!("{stem}{number}")).find(lies_there).unwrap()
}

#[test]
fn r22_a_grid_goes_on_without_an_abandoned_supernode_and_frees_no_version_of_a_bucket_whose_record_was_there() {
    let grid = Grid::up("--nodes 24 --slots-per-node 1");
    let (gone, kept) = (name("gone", true, str::to_owned), name("kept", false, str::to_owned));
    let bucket = name("bucket", true, |bucket| format!(".gridvault/s3/buckets/{bucket}"));
    let object = name("object", false, |object| format!("{bucket}/{object}"));
    let shell = Shell::new(&grid).with("B", &bucket).with("O", &object).with("GONE", &gone).with("KEPT", &kept);
    shell.run(
        r#"gridvault domain set default --placement exact
        gridvault token create early --role append --domain acme >early.toml
        head -c 4M /dev/urandom >data; gridvault put $KEPT data; gridvault put $GONE --lock-for 1h -- echo gone
        aws s3 mb s3://$B; aws s3api put-bucket-versioning --bucket $B --versioning-configuration Status=Enabled
        echo one | aws s3 cp - s3://$B/$O"#,
    );
    assert!(grid.run("supernode abandon 0 --accept-data-loss").exits(1).stderr.contains("12 disks answer"));
    grid.run("supernode abandon 2").exits(2);

    let lost = &grid.peers(0)[..6];
    grid.kill(lost);
    wait_until("the status points to the command", || grid.run("status").text().contains("supernode 0*. Bring"));
    let preview = grid.run("supernode abandon 0*").exits(1).stdout;
    let preview = String::from_utf8(preview).unwrap();
    assert!(preview.contains(&gone) && preview.contains("(1 locked)") && !preview.contains(&kept), "{preview}");
    assert!(preview.contains("Save this list") && preview.contains("--expect-every"), "{preview}");
    assert!(grid.status().abandoned.is_empty());
    assert_eq!(grid.run("supernode abandon 0 --accept-data-loss").succeeds().stdout, preview.as_bytes());
    lost.iter().for_each(|node| drop(grid.run(&format!("node forget {node}")).succeeds()));

    for lookup in ["get", "rm", "get --last-known"] {
        assert!(grid.run(&format!("{lookup} {gone}")).exits(3).stderr.contains("abandoned"), "{lookup}");
    }
    assert!(grid.run(&format!("ls {gone}")).succeeds().stderr.contains("abandoned"));
    assert!(grid.run(&format!("get {kept}")).exits(1).stderr.contains("abandoned"));
    assert!(grid.run("verify").exits(1).text().contains(&kept));
    shell.run(
        r#"if echo two | aws s3 cp - s3://$B/$O 2>said; then exit 1; fi; grep InvalidBucketState said
        aws s3 mb s3://$B; echo one | aws s3 cp - s3://$B/$O
        gridvault put $KEPT data; gridvault get $KEPT --version 1 | cmp - data
        gridvault put $GONE -- echo again
        gridvault token revoke early
        gridvault gc --free-orphans; gridvault gc --audit; gridvault verify"#,
    );
    assert_eq!(grid.versions(&format!("{bucket}/{object}")), [1, 2]);
    assert!(matches!(grid.versions(&gone)[..], [(2..)]));
    assert!(!grid.run("status --wait 2m").succeeds().text().contains("abandon"));
}

#[test]
fn lost_blocks_that_only_orphans_need_are_explained_and_freeing_those_heals_the_grid() {
    let grid = Grid::up("--nodes 24 --slots-per-node 1");
    grid.run("domain set default --placement exact").succeeds();
    let (gone, broken) = (name("gone", true, str::to_owned), name("broken", false, str::to_owned));
    for key in [&gone, &broken] {
        grid.run(&format!("put {key} -- head -c 4M /dev/urandom")).succeeds();
    }
    grid.settle();
    let (six, others) = (grid.peers(0)[..6].to_vec(), grid.peers(1));
    let lost = [&six, &others[..4]].concat();
    assert!(grid.run(&format!("node forget {}", others[4])).exits(1).stderr.contains("no failed disk left"));
    grid.kill(&lost);
    wait_until("it is abandoned", || grid.run("supernode abandon 0 --accept-data-loss").code == Some(0));
    lost.iter().for_each(|node| drop(grid.run(&format!("node forget {node} --accept-data-loss")).succeeds()));
    let is_known = |status: gridvault_api::Status| status.lost_blocks + status.weak_blocks > 0 && status.writable;
    wait_until("the loss is known", || is_known(grid.status()));
    wait_until("no further run is asked for", || !grid.run("verify").exits(1).stderr.contains("Run this again"));
    grid.run(&format!("rm {broken}")).succeeds();
    grid.run("gc").succeeds();
    wait_until("no backup needs a lost block", || grid.status().health == gridvault_api::Health::Degraded);

    for command in ["verify", "status"] {
        let said = grid.run(command).succeeds().text();
        assert!(said.contains("stays degraded until `gridvault gc --free-orphans`"), "{said}");
    }
    grid.run("gc --free-orphans").succeeds();
    assert!(!grid.run("status --wait 2m").succeeds().text().contains("orphans"));
}
