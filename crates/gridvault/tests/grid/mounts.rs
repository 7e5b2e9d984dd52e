//! What `gridvault mount` answers to the calls that ordinary tools make.

use crate::{help_desk::MOUNT, odd_files::assert_prints};

#[track_caller]
fn assert_in_a_mount(before: &str, script: &str, expected: &str) {
    assert_prints(&format!("{before}\n{MOUNT}\n{script}"), expected);
}

#[test]
fn only_what_was_executable_is() {
    let before = "mkdir -p in/folder; touch in/{notes,program}; chmod 744 in/program; gridvault backup tree in";
    let script = "cd m/tree/1; find -mindepth 1 -executable | sort; find -type f -readable | wc -l; find -writable";
    assert_in_a_mount(before, script, "./folder ./program 2");
}

#[test]
fn a_listing_has_the_true_number_of_the_folder_above() {
    let before = "mkdir -p in/a/b; touch in/file; gridvault backup host//tree in";
    let script = r#"/usr/bin/python3 - <<'END'
import ctypes, os
libc = ctypes.CDLL(None)
libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
def listed(folder):
    listing = ctypes.c_void_p(libc.opendir(folder.encode()))
    while entry := libc.readdir(listing):
        if ctypes.string_at(entry + 19) == b"..": return ctypes.c_uint64.from_address(entry).value
checks = [listed(folder) == os.stat(folder + "/..").st_ino for folder, _, _ in os.walk("m/host")]
print(len(checks), all(checks))
END"#;
    assert_in_a_mount(before, script, "9 True");
}

#[test]
fn df_shows_the_size_of_a_version() {
    let before = "head -c 3M /dev/urandom | gridvault put dump";
    assert_in_a_mount(before, "df -k --output=size,used,avail m/dump/1 | tail -1; stat -fc %l m", "3072 3072 0 1024");
}

#[test]
fn a_copy_of_a_folder_fails_for_what_its_backup_lacks_and_has_the_rest() {
    let before = r#"
        mkdir -p in/{whole,partly,drive}; touch in/{whole,partly}/open in/partly/closed in/drive/.keep
        mount -t tmpfs none in/drive; touch in/drive/file; gridvault backup tree in; umount in/drive; chmod 0 in/partly/closed
        setpriv --bounding-set=-dac_override,-dac_read_search gridvault backup tree in || echo $?"#;
    let script = r#"
        for folder in whole partly drive; do
            cp -a m/tree/2/$folder $folder 2>said && echo 0 || echo $?; grep -oP "[^/]*(?=': Input/output)" said || :; ls -A $folder
        done"#;
    assert_in_a_mount(before, script, "1 0 open 1 closed open 1 gridvault-incomplete .keep");
}

/// There are more readers than the mount has threads. A signal that a reader handles must not fail its call.
#[test]
fn while_the_grid_is_down_readers_can_be_killed_and_hold_nobody_up() {
    let before = r#"
        mkdir in; echo cached >in/file; gridvault backup tree in; for n in {1..20}; do gridvault put key$n -- echo $n; done
        MOUNTED='--timeout 1h'"#;
    let script = r#"
        cat m/tree/1/file >&2; exec 3<m/tree/1
        nodes=$(gridvault local ls --dir grid --json | jq '.[].pid // empty'); kill -STOP $nodes
        trap 'kill -CONT $nodes; kill $mounter' EXIT
        readers=(); for n in {1..19}; do cat m/key$n/1 & readers+=($!); done
        /usr/bin/python3 -c 'import os, signal; signal.signal(signal.SIGUSR1, lambda *_: 0); print(os.stat("m/key20/1").st_size)' &
        patient=$!
        # A request that the mount has not read yet could always be killed.
        for pid in ${readers[@]} $patient; do until grep -q request_wait_answer /proc/$pid/wchan; do kill -0 $pid; sleep 0.1; done; done
        timeout 60 cat /dev/fd/3/file
        kill -USR1 $patient; kill -KILL ${readers[@]:0:10}; kill -TERM ${readers[@]:10}; wait ${readers[@]} || :
        kill -CONT $nodes; wait $patient"#;
    assert_in_a_mount(before, script, "cached 3");
}
