//! Backups and restores on unusual file systems, and of files that are not what they seem. Most of these need root.

use std::{fs, os::unix::fs::FileExt};

use crate::harness::{Grid, MIB};

/// Runs a script with mounts of its own, and compares what it prints.
#[track_caller]
fn assert_prints(script: &str, expected: &str) {
    let grid = Grid::up("--nodes 12");
    let helpers = r#"
        read_files() { gridvault backup "$@" --json | grep -oP '"read_files":\K\d+'; }
        restored() { rm -rf out; gridvault restore $1 out; cat out/$2; }
        new_ext4() { mkfs.ext4 -q -I 256 -O ^has_journal,^metadata_csum $1.img 8M >&2; mkdir -p $1; mount -o loop $1.img $1; }
        as_user() { setpriv --reuid 1234 --regid 1234 --clear-groups "$@"; }
        chmod 755 .; umask 022"#;
    let Some(outcome) = grid.shell_with_mounts(&format!("{helpers}\n{script}")) else { return };
    let outcome = outcome.succeeds();
    let printed = String::from_utf8_lossy(&outcome.stdout).split_whitespace().collect::<Vec<_>>().join(" ");
    assert_eq!(printed, expected, "{}", outcome.stderr);
}

/// A snapshot in the midst of a write, or a direct write that lands late, is imitated by changing the image.
#[test]
fn a_write_that_lands_after_its_file_was_read_is_backed_up() {
    let script = r#"
        new_ext4 in; echo word-1 >in/table; sleep 0.1
        land() { umount in; LC_ALL=C sed -i "s/word-[0-9]/word-$1/" in.img; ${2:-}; mount -o loop in.img in; }
        read_files db in
        land 2; read_files db in; restored db table; read_files db in
        # Another snapshot has another id.
        land 3 'tune2fs -f -U random in.img' >&2; read_files db in; restored db table
        land 3 'tune2fs -f -U random in.img' >&2; read_files db in"#;
    assert_prints(script, "1 1 word-2 0 1 word-3 0");
}

#[test]
fn the_times_in_an_image_say_nothing_of_its_content() {
    let script = r#"
        mkdir source in
        squash() { mksquashfs source image -quiet -no-progress -all-time 1000 -mkfs-time 1000; }
        ext4() {
            mkfs.ext4 -q -I 256 -U 11111111-1111-1111-1111-111111111111 -d source image 8M
            for time in ctime mtime; do debugfs -w -R "sif version $time @1000" image; done
            for time in ctime mtime; do debugfs -w -R "sif version ${time}_extra 0" image; done
        }
        for build in squash ext4; do
            for release in 1 1 1 2; do
                echo $release >source/version; rm -f image; $build >&2
                mount -o loop,ro image in; gridvault backup system in; umount in
            done
            restored system version
        done"#;
    assert_prints(script, "2 2");
}

#[test]
fn another_machine_with_the_same_key_reads_its_own_files() {
    let script = r#"
        new_ext4 in; echo a >in/file; sleep 0.1; export -f read_files
        for night in 1 2 3; do read_files home in; done
        unshare --uts bash -c 'echo clone >/proc/sys/kernel/hostname; read_files home in'"#;
    assert_prints(script, "1 1 0 1");
}

#[test]
fn different_files_with_one_inode_number_are_not_taken_for_hard_links() {
    let script = r#"
        mkdir pool view
        for disk in a b; do
            new_ext4 pool/$disk; echo $disk >pool/$disk/file; touch -d @1000 pool/$disk/file; ln pool/$disk/{file,link}
            sleep 0.1
        done
        bindfs -f pool view & trap "kill $!" EXIT
        until mountpoint -q view; do kill -0 $!; sleep 0.1; done
        gridvault backup pool view --exclude '*.img'
        restored pool '[ab]/[fl]i*'; stat -c %h out/?/file"#;
    assert_prints(script, "a a b b 2 2");
}

#[test]
fn neither_a_size_of_nothing_nor_a_missing_proc_loses_anything_silently() {
    let script = r#"
        mkdir -p in/shared; touch in/type; mount --bind /proc/sys/kernel/ostype in/type; setfacl -m u:1234:--- in/shared
        without_proc() { unshare --mount sh -c 'mount -t tmpfs none /proc; gridvault backup home in' && echo 0 || echo $?; }
        without_proc; restored home type; getfacl -cn out/shared | grep 1234
        mkfifo in/pipe; without_proc"#;
    assert_prints(script, "0 Linux user:1234:--- 1");
}

#[test]
fn a_restore_fails_if_the_file_system_reports_an_error_only_at_close() {
    let script = r#"
        mkdir in server nfs; echo new >in/thesis; echo old >server/thesis
        gridvault backup home in; gridvault put stream in/thesis
        /usr/bin/python3 - <<'END' & trap "kill $!" EXIT
import errno, os, fusepy
class Full(fusepy.Operations):
    lost = set()
    def __call__(self, name, path, *rest): return super().__call__(name, server + path, *rest)
    def getattr(self, path, fh=None): return {k: getattr(os.lstat(path), k) for k in ("st_mode", "st_size", "st_nlink")}
    def create(self, path, mode): return os.open(path, os.O_WRONLY | os.O_CREAT, mode)
    def write(self, path, data, offset, fh): return self.lost.add(fh) or len(data)
    def flush(self, path, fh):
        if fh in self.lost: raise fusepy.FuseOSError(errno.EDQUOT)
    def rename(self, old, new): os.rename(old, server + new)
    chmod, chown, unlink, utimens, mkdir = os.chmod, os.chown, os.unlink, os.utime, os.mkdir
server = os.path.abspath("server")
fusepy.FUSE(Full(), "nfs", foreground=True)
END
        until mountpoint -q nfs; do kill -0 $!; sleep 0.1; done
        gridvault restore home nfs || echo $?; cat server/thesis
        gridvault get stream >nfs/stream || echo $?"#;
    assert_prints(script, "1 old 1");
}

#[test]
fn a_restore_lets_nobody_read_what_they_could_not() {
    let script = r#"
        reads() { as_user cat $1 || echo no; }
        mkdir -p srv/team; echo inherited >srv/team/pay; chmod 640 srv/team/pay; setfacl -m d:u:1234:rwx srv/team
        gridvault backup srv srv; gridvault restore srv srv; reads srv/team/pay

        mkdir -m 700 alice; echo top >alice/diary
        gridvault backup alice alice; gridvault restore alice new diary; reads new/diary

        mkdir acl plain; echo mask >acl/dump; chgrp 1234 acl/dump; chmod 600 acl/dump; setfacl -m u:4321:r acl/dump
        gridvault backup acl acl; gridvault put dump acl/dump; gridvault get dump acl/dump; reads acl/dump
        gridvault get dump srv/team/pay; reads srv/team/pay
        mount -t ramfs none plain; gridvault restore acl plain; reads plain/dump
        getfacl -cn acl/dump | grep 4321"#;
    assert_prints(script, "no no no no no user:4321:r--");
}

#[test]
fn an_ordinary_user_gets_attributes_back_and_opens_nothing_to_their_own_group() {
    let script = r#"
        mkdir -p in/folder out; echo x | tee in/{file,staff} >&2
        for path in in/file in/folder; do
            setfattr -n user.origin -v scanner $path; setfacl -m u:4321:r $path; chmod a-w $path
        done
        cp $(command -v gridvault) program; install -m 644 $GRIDVAULT_CONFIG client.toml
        chown -R 1234:1234 in out; chgrp 99 in/staff; chmod 640 in/staff; gridvault backup home in
        as_user ./program --config client.toml restore home out
        for path in out/file out/folder; do getfattr --only-values -n user.origin $path; echo; done
        stat -c %a out/staff"#;
    assert_prints(script, "scanner scanner 600");
}

#[test]
fn a_file_with_a_lease_is_waited_for() {
    const SERVER: &str = "import fcntl, signal, subprocess, sys
file = open('in/report', 'r+')
signal.signal(signal.SIGIO, lambda *_: fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK))
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
sys.exit(subprocess.call('gridvault backup share in', shell=True))";
    let grid = Grid::up("--nodes 12");
    fs::write(grid.path("server.py"), SERVER).unwrap();
    let line =
        "mkdir in; echo report >in/report; /usr/bin/python3 server.py && gridvault restore share out && cat out/*";
    assert_eq!(grid.shell(line).succeeds().stdout, b"report\n");
}

#[test]
fn further_links_to_a_file_with_many_holes_take_little_room() {
    let grid = Grid::up("--nodes 12");
    fs::create_dir(grid.path("in")).unwrap();
    let file = fs::File::create(grid.path("in/file")).unwrap();
    (0..1000).for_each(|island| file.write_all_at(&[1; 4096], island * 8192).unwrap());
    (0..1000).for_each(|n| fs::hard_link(grid.path("in/file"), grid.path(&format!("in/link{n}"))).unwrap());
    for _ in 0..3 {
        let summary = grid.run("backup home in --json").json();
        assert!(summary["bytes"].as_u64().unwrap() < 9 * MIB, "{summary}");
    }
    grid.shell("gridvault restore home all && cmp in/file all/link7").succeeds();
    grid.shell("gridvault restore home one link9 && cmp in/file one/link9").succeeds();
}

#[test]
fn patterns_mean_what_they_do_to_git() {
    let grid = Grid::up("--nodes 12");
    let script = r#"top=$PWD/in; mkdir in; cd in; touch results.csv a '{a,b}' '{' '}x'; cd ..
        left() { gridvault backup data "$top" "$@" && gridvault files data --json | grep -oP '"path":"([^"]*/)?\K[^"]*'; }
        left --exclude "$top/*.csv" --exclude '[{]' --exclude '\}x'
        mkdir -p "$top$top"; touch "$top$top/scratch.csv"; printf '%s\n' "$top/*.csv" '{a,b}' '{' >patterns
        left --exclude-from patterns | grep -x 'a\|{.*\|.*csv'
        left --exclude "$top/*.csv" || echo refused"#;
    let printed = grid.shell(script).succeeds().stdout;
    assert_eq!(String::from_utf8_lossy(&printed), "a\n{a,b}\na\nresults.csv\nrefused\n");
}
