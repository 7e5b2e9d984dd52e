//! Moves a hard-linked file of an overlay's lower layer, so that its copy gets the inode number of something that the
//! backup has kept and that has been deleted since.

use std::{env, os::unix::fs::MetadataExt, process::Command, thread};

use super::*;

/// Runs the calling test again with mounts of its own. There it is given an overlay on ext4, which reuses an inode number
/// at once. The lower layer has `z/z/ledger-1`, with a second link outside.
fn on_an_overlay(test: fn(Tree)) {
    const DISK: &str = "GRIDVAULT_TEST_OVERLAY_DISK";
    const MOUNT: &str = r#"
        PATH=$PATH:/usr/sbin:/sbin; mkfs.ext4 -q -I 256 image 8M; mkdir disk; mount -o loop image disk; cd disk
        mkdir -p lower/z/z upper/z/z work; touch lower/z/z/ledger-1; ln lower/z/z/ledger-1 outside
        mount -t overlay -o lowerdir=lower,upperdir=upper,workdir=work none "$0""#;
    let succeeds = |command: &mut Command| command.status().is_ok_and(|status| status.success());
    if let Some(disk) = env::var_os(DISK) {
        let tree = Tree(tempfile::tempdir_in(&disk).unwrap());
        assert!(succeeds(Command::new("sh").args(["-ec", MOUNT]).arg(tree.0.path()).current_dir(disk)));
        test(tree);
    } else if succeeds(Command::new("unshare").args(["--mount", "test", "-w", "/dev/loop-control"])) {
        let (disk, mut again) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
        again.arg("--mount").arg(env::current_exe().unwrap()).args(["--exact", thread::current().name().unwrap()]);
        assert!(succeeds(again.env(DISK, disk.path())));
    } else {
        eprintln!("skipped: this needs root and loop devices");
    }
}

/// Deletes `job`, and gives the ledger its number by a first move.
fn take_over_the_number(tree: &Tree, ledger: &str) {
    let number = |path| fs::symlink_metadata(tree.0.path().join(path)).unwrap().ino();
    let freed = number("job");
    fs::remove_file(tree.0.path().join("job")).unwrap();
    tree.rename("z/z/ledger-1", ledger);
    assert_eq!(number(ledger), freed);
    // The kernel then forgets where the copy came from.
    assert!(Command::new("mount").args(["-o", "remount"]).arg(tree.0.path()).status().unwrap().success());
}

fn move_on(tree: &Tree, scans: usize) {
    tree.rename(&format!("z/z/ledger-{scans}"), &format!("z/z/ledger-{}", scans + 1));
}

#[test]
fn a_link_that_no_scan_sees_is_named_as_missing() {
    on_an_overlay(|tree| {
        std::os::unix::fs::symlink("anywhere", tree.0.path().join("job")).unwrap();
        let (_, missing) = tree.back_up(|tree, scans, listed| match (scans, listed) {
            (1, "z/z") => take_over_the_number(tree, "z/z/ledger-2"),
            (_, "z/z") => move_on(tree, scans),
            _ => {}
        });
        assert_eq!(missing, [Path::new("./z/z/ledger-7")]);
    });
}

#[test]
fn a_link_that_was_read_and_has_lost_its_name_is_named_as_missing() {
    on_an_overlay(|tree| {
        ["job", "box-1/"].into_iter().for_each(|path| tree.make(path));
        let (_, missing) = tree.back_up(|tree, scans, listed| match (scans, listed) {
            (1, "") => tree.rename("box-1", "box-2"),
            (2, "z/z") => {
                take_over_the_number(tree, "z/z/ledger-3");
                tree.make("z/z/ledger-1");
            }
            (3.., "z/z") => move_on(tree, scans),
            _ => {}
        });
        assert!(missing.contains(&"./z/z/ledger-1".into()), "{missing:?}");
    });
}

#[test]
fn a_link_that_comes_to_rest_is_stored() {
    on_an_overlay(|tree| {
        std::os::unix::fs::symlink("anywhere", tree.0.path().join("job")).unwrap();
        let (kept, missing) = tree.back_up(|tree, scans, listed| match (scans, listed) {
            (1, "z/z") => take_over_the_number(tree, "z/z/ledger-2"),
            (2, "z/z") => move_on(tree, scans),
            _ => {}
        });
        assert!(kept.contains(&"z/z/ledger-3".into()) && missing.is_empty(), "{kept:?}, {missing:?}");
    });
}
