//! What `gridvault mount` answers to the calls that ordinary tools make.

use std::sync::atomic::Ordering::Relaxed;

use crate::{harness::Grid, help_desk::MOUNT, odd_files::assert_prints};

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

#[test]
fn a_disk_has_its_holes_and_copies_keep_them() {
    let before = r#"
        head -c 1M /dev/urandom >disk; truncate -s 1100M disk; head -c 1M /dev/urandom >>disk; truncate -s 2100M disk
        gridvault secret create key >&2; gridvault put plain disk; gridvault put sealed disk --secret key"#;
    let script = r#"
        for disk in m/$KEY/1; do
            qemu-img map -f raw --output=json $disk | python3 -c 'import json, sys
for part in json.load(sys.stdin): print(round(part["start"] / 2**20), part["data"])'
            cp $disk copy; qemu-img compare -q -f raw -F raw disk copy; (($(stat -c %b copy) < 8192)) && echo thin
        done"#;
    for (key, flags) in [("plain", ""), ("sealed", "--secret key")] {
        let before = format!("{before}; KEY={key} MOUNTED='{flags}'");
        assert_in_a_mount(&before, script, "0 True 1 False 1100 True 1101 False 2100 True thin");
    }
}

#[test]
fn a_random_read_fetches_one_leaf() {
    let grid = Grid::up("--nodes 12");
    let carried = grid.slow_link(200_000_000);
    grid.shell("head -c 64M /dev/urandom >disk && gridvault put vm disk").succeeds();
    let script = format!(
        "MOUNTED='--config grid/far.toml'; {MOUNT}
        for at in $(seq 100); do cmp -i $((at * 37 % 101 * 655360)) -n 4096 disk m/vm/1; done"
    );
    if let Some(outcome) = grid.shell_with_mounts(&script) {
        outcome.succeeds();
        let bytes = carried.load(Relaxed);
        assert!((100 * 32_000..100 * 90_000).contains(&bytes), "{bytes}");
    }
}

/// That is the order in which `cp` reads them.
#[test]
fn the_numbers_of_files_rise_with_their_places() {
    let before = "mkdir in; seq 500 | split -l1 -d -a3 - in/; gridvault backup tree in";
    assert_in_a_mount(
        before,
        "stat -c '%i %n' m/tree/1/* | sort -n | cut -d' ' -f2 | sort -c && echo sorted",
        "sorted",
    );
}

/// The stranger comes when the kernel has all in its caches.
#[test]
fn an_allowed_user_is_let_in_and_no_other() {
    let before = r#"
        mkdir in; echo secret >in/file; ln -s file in/link; chmod 600 in/file; setfattr -n user.a -v 1 in/file
        gridvault backup tree in; MOUNTED='--allow-user 1234'"#;
    let script = r#"
        for try in 'ls m' 'ls m/tree/1' 'cat m/tree/1/file' 'stat m/tree/1/file' 'stat m/tree' 'readlink m/tree/1/link' \
                'getfattr -n user.a m/tree/1/file' 'env -C m/tree/1 true'; do
            $try >&2; as_user $try >&2; setpriv --reuid 4321 --regid 1234 --clear-groups $try || echo no
        done
        exec 3<m/tree/1; setpriv --reuid 4321 cat /proc/self/fd/3/file || as_user cat m/tree/1/file
        mkdir other; gridvault mount other --allow-user no-such-user || echo $?"#;
    assert_in_a_mount(before, script, "no no no no no no no no secret 2");
}

/// The steps of docs/disks.md, with QEMU's block layer in the place of a machine. The guest writes before and after the move.
#[test]
fn a_machine_runs_from_its_backup_and_moves_to_its_own_disk() {
    let before = r#"
        head -c 8M /dev/urandom >disk; truncate -s 1G disk; head -c 1M /dev/urandom >>disk; gridvault put vms/db/vda disk
        mkdir images; chown 1234 images; MOUNTED='vms/db/ --allow-user 1234'"#;
    let script = r#"
        backup=$PWD/m/vms/db/vda/1; cd images
        as_user qemu-img create -q -f qcow2 -F raw -b $backup vda.qcow2
        mkfifo orders; as_user qemu-storage-daemon --blockdev qcow2,node-name=vda,file.driver=file,file.filename=vda.qcow2 \
            --nbd-server addr.type=unix,addr.path=nbd --export nbd,id=guest,node-name=vda,writable=on \
            --chardev stdio,id=qmp --monitor qmp <orders >answers & qemu=$!
        exec 4>orders; order() { echo "$1" >&4; }; await() { until grep -q "$1" answers; do kill -0 $qemu; sleep 0.05; done; }
        guest() { for disk in 'nbd+unix:///vda?socket=nbd' ../disk; do qemu-io -f raw -c "$1" $disk >&2; done; }
        order '{"execute": "qmp_capabilities"}'; await return
        guest 'write -P 1 1000k 99k'
        order '{"execute": "block-stream", "arguments": {"job-id": "move", "device": "vda"}}'
        guest 'write -P 2 7M 2M'; await BLOCK_JOB_COMPLETED; grep -c error answers || :
        umount ../m
        guest 'write -P 3 500M 4k'; qemu-img compare -f raw -F raw ../disk 'nbd+unix:///vda?socket=nbd'
        order '{"execute": "quit"}'; wait $qemu
        qemu-img compare -F qcow2 -f raw ../disk vda.qcow2; (($(stat -c %s vda.qcow2) < 16 << 20)) && echo thin"#;
    assert_in_a_mount(before, script, "0 Images are identical. Images are identical. thin");
}

/// QEMU takes a sector for zeros if a hole reaches into it. The disks' pieces begin and end at any byte, and so do the disks.
#[test]
fn holes_are_whole_blocks_of_zeros_wherever_the_data_begins_and_ends() {
    let before = r#"
        mkdir in; python3 - <<'END'
import random
for seed in range(6):
    draw = random.Random(seed)
    with open(f"in/{seed}", "wb") as disk:
        for _ in range(40):
            disk.seek(draw.choice([0, draw.randrange(9000), draw.randrange(1 << 21)]), 1)
            disk.write(draw.randbytes(draw.choice([1, draw.randrange(1, 600), draw.randrange(1, 200_000)])))
        disk.truncate(disk.tell() + seed % 2 * draw.randrange(1 << 21))
END
        for seed in {0..5}; do gridvault put disk$seed in/$seed; done
        mkfs.ext4 -q -b 1024 small.img 16M >&2; mkdir small; mount -o loop small.img small
        for at in 1 300 703 1309; do echo data | dd of=small/file bs=1025 seek=$at conv=notrunc status=none; done
        gridvault backup tree small"#;
    let script = r#"
        check() {
            python3 - $1 $2 <<'END'
import errno, os, sys
shown, right = os.open(sys.argv[1], os.O_RDONLY), open(sys.argv[2], "rb").read()
def seek(offset, whence):
    try: return os.lseek(shown, offset, whence)
    except OSError as error:
        assert error.errno == errno.ENXIO
        return len(right)
offset = holes = 0
while (start := seek(offset, os.SEEK_HOLE)) < len(right):
    offset, holes = seek(start, os.SEEK_DATA), holes + 1
    assert start % 4096 == 0 and (offset % 4096 == 0 or offset == len(right)), (start, offset)
    assert start < offset and right.count(0, start, offset) == offset - start, (start, offset)
    assert seek(offset - 1, os.SEEK_HOLE) == offset - 1 and seek(offset - 1, os.SEEK_DATA) == offset
    assert start == 0 or seek(start - 1, os.SEEK_DATA) == start - 1
assert holes > 1
END
            cp $1 copy; cmp copy $2
            for cache in writeback none; do
                qemu-img convert -T $cache -f raw -O raw $1 copy; cmp -n $(stat -c %s $2) copy $2
            done
            echo same
        }
        for seed in {0..5}; do gridvault get disk$seed got; cmp got in/$seed; check m/disk$seed/1 got; done
        check m/tree/1/file small/file"#;
    assert_in_a_mount(before, script, &["same"; 7].join(" "));
}

/// The name in the folder that has moved is read again, so the two names' data lie at two places.
#[test]
fn hard_links_are_one_file_though_they_were_read_on_two_nights() {
    let before = r#"
        mkdir -p in/{a,b}; head -c 1M /dev/urandom >in/a/file; ln in/a/file in/b/file; sleep 0.1
        gridvault backup tree in; mv in/b in/c; gridvault backup tree in"#;
    assert_in_a_mount(before, "stat -c %i m/tree/2/{a,c}/file | uniq | wc -l; cmp in/a/file m/tree/2/c/file", "1");
}
