//! Tests of the real disk: file operations, locking and scattered reads.

use std::{fs, io::ErrorKind, ops::Range, process::Command, sync::Arc, thread};

use gridvault_os::OsDisk;
use gridvault_platform::{Disk, Files, Reach, Stretch};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use tempfile::{TempDir, tempdir};

fn empty() -> (TempDir, Arc<dyn Files>) {
    let folder = tempdir().unwrap();
    let files = OsDisk::open(folder.path()).unwrap().files();
    (folder, files)
}

fn whole(files: &dyn Files, name: &str) -> Vec<u8> {
    files.read(name, 0, usize::MAX).unwrap()
}

#[test]
fn gaps_read_as_zeros_and_reads_stop_at_the_end() {
    let (_folder, files) = empty();
    files.write("a/b/c", 2, b"xy").unwrap();
    files.set_length("a.1", 3).unwrap();
    files.sync("a/b/c").unwrap();
    assert_eq!(files.read("a/b/c", 1, 10).unwrap(), b"\0xy");
    assert_eq!(files.read("a/b/c", u64::MAX, 10).unwrap(), b"");
    assert_eq!(files.list().unwrap(), [("a.1".into(), 3), ("a/b/c".into(), 4)]);
    assert_eq!(files.read("a/none", 0, 1).unwrap_err().kind(), ErrorKind::NotFound);
}

#[test]
fn a_name_follows_renames_and_removals_though_its_file_is_open() {
    let (folder, files) = empty();
    files.write("drafts/map", 0, b"new").unwrap();
    files.write("kept/map", 0, b"older").unwrap();
    files.rename("drafts/map", "kept/map").unwrap();
    assert_eq!(whole(&*files, "kept/map"), b"new");
    assert!(files.read("drafts/map", 0, 1).is_err());

    files.remove("kept/map").unwrap();
    files.remove("kept/map").unwrap();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    files.write("kept/map", 0, b"x").unwrap();
    assert_eq!(whole(&*files, "kept/map"), b"x");
}

#[test]
fn a_rename_onto_another_name_of_the_same_file_leaves_only_that() {
    let (_folder, files) = empty();
    files.write("parent/run", 0, b"run").unwrap();
    for draft in ["draft-1", "draft-2"] {
        files.link("parent/run", draft).unwrap();
        files.rename(draft, "child/run").unwrap();
    }
    files.rename("child/run", "child/run").unwrap();
    assert_eq!(files.list().unwrap(), [("child/run".into(), 3), ("parent/run".into(), 3)]);
}

#[test]
fn no_name_leads_out_of_the_folder() {
    let (_folder, files) = empty();
    for name in ["", "/etc/x", "../x", "a/../../x", "a//b"] {
        assert_eq!(files.write(name, 0, b"x").unwrap_err().kind(), ErrorKind::InvalidInput);
    }
}

#[test]
fn more_files_than_can_be_open_keep_their_bytes() {
    let (_folder, files) = empty();
    let names: Vec<String> = (0..700).map(|number| format!("many/{number}")).collect();
    names.iter().for_each(|name| files.write(name, 0, name.as_bytes()).unwrap());
    names.iter().for_each(|name| assert_eq!(whole(&*files, name), name.as_bytes()));
}

#[test]
fn a_folder_is_not_pruned_under_a_file_that_is_being_made() {
    let (_folder, files) = empty();
    thread::scope(|scope| {
        for name in ["a/b/1", "a/b/2", "a/c/3", "a/4"] {
            let files = &files;
            scope.spawn(move || {
                for _ in 0..100 {
                    files.write(name, 0, b"x").unwrap();
                    files.sync(name).unwrap();
                    files.list().unwrap();
                    files.remove(name).unwrap();
                }
            });
        }
    });
    assert_eq!(files.list().unwrap(), []);
}

#[test]
fn a_folder_has_one_user_at_a_time() {
    let (folder, files) = empty();
    assert_eq!(OsDisk::open(folder.path()).err().map(|error| error.kind()), Some(ErrorKind::ResourceBusy));
    drop(files);
    assert!(OsDisk::open(folder.path()).is_ok());
}

#[test]
fn nothing_passes_for_durable_once_the_folder_has_been_deleted() {
    let (folder, files) = empty();
    files.write("log", 0, b"x").unwrap();
    files.sync("log").unwrap();
    fs::remove_dir_all(folder.path()).unwrap();
    assert_eq!(files.read_uncached("log").unwrap_err().kind(), ErrorKind::NotFound);
    assert!(files.write("log", 1, b"y").and_then(|()| files.sync("log")).is_err());
    assert!(files.write("new/log", 0, b"y").is_err());
}

#[tokio::test]
async fn a_stalled_disk_does_not_stall_another() {
    let folder = tempdir().unwrap();
    let [stalled, sound] = ["1", "2"].map(|name| -> Arc<dyn Disk> { OsDisk::open(&folder.path().join(name)).unwrap() });
    let stall = Arc::new(tokio::sync::RwLock::new(()));
    let _stalling = stall.write().await;
    for stall in std::iter::repeat_n(stall.clone(), 1000) {
        stalled.submit(Box::new(move || drop(stall.blocking_read())));
    }
    sound.run(|files| files.write("x", 0, b"x")).await.unwrap();
}

/// Reads ranges of one file after evicting the file from the page cache.
fn read_cold(folder: &TempDir, files: &dyn Files, ranges: &[Range<usize>], reach: Reach) -> Vec<Vec<u8>> {
    files.sync("file").unwrap();
    let file = fs::File::open(folder.path().join("file")).unwrap();
    posix_fadvise(file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).unwrap();
    let mut buffers: Vec<_> = ranges.iter().map(|range| vec![0; range.len()]).collect();
    let stretches = ranges.iter().zip(&mut buffers);
    let stretches = stretches.map(|(range, buffer)| Stretch { offset: range.start as u64, buffer, outcome: None });
    let absent = Stretch { offset: 0, buffer: &mut [0], outcome: None };
    let mut wanted = [("absent".into(), vec![absent]), ("file".into(), stretches.collect())];
    files.read_scattered(&mut wanted, reach);
    let [(_, absent), (_, read)] = wanted;
    assert!(matches!(absent[0].outcome, Some(Err(_))));
    read.into_iter().map(|it| it.buffer[..it.outcome.unwrap().unwrap()].to_vec()).collect()
}

#[test]
fn an_uncached_read_works_on_a_short_file_in_any_file_system() {
    for folder in [tempdir().unwrap(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap()] {
        let files = OsDisk::open(folder.path()).unwrap().files();
        files.write("file", 0, b"short").unwrap();
        files.read_uncached("file").unwrap();
        assert_eq!(files.read_uncached("none").unwrap_err().kind(), ErrorKind::NotFound);
    }
}

#[test]
fn scattered_reads_give_what_the_file_has_now() {
    // The file ends in a partial extent.
    const LENGTH: usize = (4 << 20) + 1234;
    let content = |salt: usize| (0..LENGTH).map(|at| (at % 251 + at / 4096 + salt) as u8).collect::<Vec<_>>();
    let mut ranges = vec![0..0, 0..1, 65_535..65_537, 70_000..400_000];
    ranges.extend((500_000..LENGTH - 9000).step_by(47_111).map(|start| start..start + 3600));
    ranges.extend([LENGTH - 10..LENGTH, LENGTH - 5..LENGTH + 5, LENGTH + (1 << 20)..LENGTH + (2 << 20)]);
    // Not the usual folder for temporary files, which may be in memory.
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let files = OsDisk::open(folder.path()).unwrap().files();
    let check = |content: &[u8], ranges: &[Range<usize>], reach| {
        let expected = ranges.iter().map(|range| &content[range.start.min(LENGTH)..range.end.min(LENGTH)]);
        assert!(expected.eq(read_cold(&folder, &*files, ranges, reach)));
    };

    let (first, overwritten, replaced) = (content(0), content(1), content(2));
    files.write("file", 0, &first).unwrap();
    for reach in [Reach::Exact, Reach::Around, Reach::Around] {
        check(&first, &ranges, reach);
    }
    let last_read = &ranges[ranges.len() - 20..];
    files.write("file", 0, &overwritten).unwrap();
    check(&overwritten, last_read, Reach::Around);
    files.write("draft", 0, &replaced).unwrap();
    files.rename("draft", "file").unwrap();
    check(&replaced, last_read, Reach::Around);
}

#[test]
fn a_file_system_that_runs_out_of_inodes_runs_out_of_free_space_first() {
    let Some(mounted) = std::env::var_os("SMALL_FOLDER") else {
        let (place, unshare) = (tempdir().unwrap(), |script: &str| {
            let mut command = Command::new("unshare");
            command.args(["--mount", "bash", "-ec", script]).arg(std::env::current_exe().unwrap());
            command
        });
        let mount = "mount -t tmpfs -o size=64m,nr_inodes=256 none $SMALL_FOLDER";
        let run =
            |script: &str| unshare(script).env("SMALL_FOLDER", place.path()).status().is_ok_and(|it| it.success());
        match run(mount) {
            true => assert!(run(&format!("{mount}; $0 runs_out_of_inodes"))),
            false => eprintln!("skipped: this needs root"),
        }
        return;
    };
    let files = OsDisk::open(mounted.as_ref()).unwrap().files();
    let free_share = || files.space().map(|space| space.free_bytes as f64 / space.total_bytes as f64).unwrap();
    assert!(free_share() > 0.95);
    (0..240).for_each(|name| files.write(&name.to_string(), 0, b"small").unwrap());
    assert!((0.01..0.125).contains(&free_share()), "{} of the space is free", free_share());
    assert!(files.space().is_ok_and(|space| space.max_free_bytes == space.free_bytes));
}

#[test]
fn the_free_space_of_btrfs_follows_what_is_written_and_deleted() {
    const MIB: u64 = 1 << 20;
    let Some(mounted) = std::env::var_os("BTRFS_FOLDER") else {
        // The test runs again in a namespace, so that the mount ends with it.
        let (place, in_namespace) = (tempdir().unwrap(), |script: &str| {
            let mut command = Command::new("unshare");
            command.args(["--mount", "bash", "-ec", script]).arg(std::env::current_exe().unwrap());
            command
        });
        let script = "PATH=$PATH:/usr/sbin:/sbin; truncate -s 256M image; mkfs.btrfs -q image; mkdir disk
            mount -o loop,commit=300 image disk; BTRFS_FOLDER=$PWD/disk $0 the_free_space_of_btrfs";
        let can_mount = "test -w /dev/loop-control; grep -qw btrfs /proc/filesystems";
        match in_namespace(can_mount).status().is_ok_and(|status| status.success()) {
            true => assert!(in_namespace(script).current_dir(&place).status().unwrap().success()),
            false => eprintln!("skipped: this needs root, loop devices and Btrfs"),
        }
        return;
    };
    let files = OsDisk::open(mounted.as_ref()).unwrap().files();
    let (free, names) = (|| files.space().unwrap().free_bytes, Vec::from_iter((0..16).map(|it| it.to_string())));
    let before = free();
    for name in &names {
        files.write(name, 0, &vec![1; 4 * MIB as usize]).and_then(|()| files.sync(name)).unwrap();
    }
    let between = free();
    names.iter().for_each(|name| files.remove(name).unwrap());
    assert!(between + 48 * MIB < before.min(free()), "{before}, then {between}, then {}", free());
}

#[test]
fn the_free_space_of_a_tiny_file_system_can_be_written_though_each_file_takes_whole_blocks() {
    const FILES: u64 = 16;
    let Some(mounted) = std::env::var_os("TINY_FOLDER") else {
        let place = tempdir().unwrap();
        let when_mounted = |then: &str| {
            let script = format!("mount -t tmpfs -o size=8m none $1; {then}");
            let mut command = Command::new("unshare");
            command.args(["--mount", "bash", "-ec", &script]).arg(std::env::current_exe().unwrap()).arg(place.path());
            command.status().is_ok_and(|status| status.success())
        };
        match when_mounted("true") {
            true => assert!(when_mounted("TINY_FOLDER=$1 $0 the_free_space_of_a_tiny")),
            false => eprintln!("skipped: this needs root"),
        }
        return;
    };
    let files = OsDisk::open(mounted.as_ref()).unwrap().files();
    let free = files.space().unwrap().free_bytes;
    assert!(free > 7 << 20, "{free}");
    (0..FILES).for_each(|name| files.write(&name.to_string(), 0, &[1]).unwrap());
    files.write("rest", 0, &vec![1; (free - FILES) as usize]).unwrap();
}
