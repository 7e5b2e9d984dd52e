//! Backups and restores on unusual file systems, and of files that are not what they seem. Most of these need root.

use std::{fs, os::unix::fs::FileExt, thread};

use crate::harness::{Grid, MIB};

/// Runs a script with mounts of its own, and compares what it prints.
#[track_caller]
pub fn assert_prints(script: &str, expected: &str) {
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

/// A script that shows the folder `real` as `view`, through FUSE. `quirks` are the methods of a subclass of `Plain`.
pub fn through_fuse(quirks: &str) -> String {
    let server = r#"
import errno, os, fusepy
real = os.path.abspath("real")
class Plain(fusepy.Operations):
    def __call__(self, name, path, *rest): return super().__call__(name, self.find(path), *rest)
    def find(self, path): return real + path
    def getattr(self, path, fh=None):
        about = os.lstat(path)
        return {k: getattr(about, "st_" + k[3:]) for k in "st_mode st_ino st_size st_nlink st_mtime st_ctime".split()}
    def readdir(self, path, fh): return os.listdir(path)
    def read(self, path, size, offset, fh): return os.pread(fh, size, offset)
    def write(self, path, data, offset, fh): return os.pwrite(fh, data, offset)
    def create(self, path, mode): return os.open(path, os.O_WRONLY | os.O_CREAT, mode)
    def release(self, path, fh): os.close(fh)
    def rename(self, old, new): os.rename(old, self.find(new))
    open, chmod, chown, unlink, utimens, mkdir = os.open, os.chmod, os.chown, os.unlink, os.utime, os.mkdir"#;
    format!(
        r#"mkdir -p real view; /usr/bin/python3 - <<'END' & trap "kill $!" EXIT{server}
class Odd(Plain):{quirks}
fusepy.FUSE(Odd(), "view", foreground=True, nothreads=True, use_ino=True, attr_timeout=0, entry_timeout=0)
END
        until mountpoint -q view; do kill -0 $!; sleep 0.1; done"#
    )
}

/// As on an SMB share, with a name that does not survive the conversion of its characters.
#[test]
fn a_name_that_is_listed_but_cannot_be_looked_up_is_named_as_missing() {
    let quirks = r#"
    def readdir(self, path, fh): return [name.replace("é", "?") for name in os.listdir(path)]"#;
    let script = r#"
        mkdir real/résumés; echo 1 | tee real/notes real/résumés/alice >&2
        gridvault backup home view || echo $?
        gridvault files home --json | grep missing | grep -oP '"path":"\K[^"]*' || :"#;
    assert_prints(&(through_fuse(quirks) + script), "1 r?sum?s");
}

/// The folder moves from a directory that has yet to be listed into one that has been. Here the times of directories
/// never change. Where they have whole seconds, or the ticks of an older kernel, they need not.
#[test]
fn a_move_that_changes_the_times_of_no_directory_is_followed() {
    let quirks = r#"
    def getattr(self, path, fh=None): return super().getattr(path) | {"st_ctime": 1000, "st_mtime": 1000}
    def readdir(self, path, fh):
        if os.path.exists(path + "/project") and path.endswith("deep"): os.rename(path + "/project", real + "/project")
        return os.listdir(path)"#;
    let script = r#"
        mkdir -p real/deep/project; echo work | tee real/notes real/deep/project/file >&2
        gridvault backup home view; restored home project/file || :"#;
    assert_prints(&(through_fuse(quirks) + script), "work");
}

#[test]
fn a_restore_fails_if_the_file_system_takes_two_names_for_one() {
    let quirks = r#"
    def find(self, path):
        found = real
        for name in filter(None, path.split("/")):
            found += "/" + next((it for it in os.listdir(found) if it.lower() == name.lower()), name)
        return found"#;
    let script = r#"
        mkdir in; echo 1 >in/Makefile; gridvault backup source in
        gridvault restore source view/new; mv real/new/{Makefile,MAKEFILE}; gridvault restore source view/new
        echo 2 >in/makefile; gridvault backup source in; touch real/new/{other,another}
        for target in view/new view/newer; do gridvault restore source $target || echo $?; done"#;
    assert_prints(&(through_fuse(quirks) + script), "1 1");
}

#[test]
fn a_restore_fails_if_the_file_system_takes_two_forms_of_a_letter_for_one() {
    let quirks = r#"
    def find(self, path): return real + __import__("unicodedata").normalize("NFD", path)"#;
    let script = r#"
        mkdir in; echo 1 >in/$'caf\xc3\xa9'; touch real/{other,another}; gridvault backup menu in
        gridvault restore menu view; cat real/caf*
        echo 2 >in/$'cafe\xcc\x81'; gridvault backup menu in; gridvault restore menu view || echo $?"#;
    assert_prints(&(through_fuse(quirks) + script), "1 1");
}

/// Where two files may have one inode, only their times can show that two names are one file.
#[test]
fn a_file_that_keeps_changing_under_fuse_is_not_read_for_each_of_its_links() {
    let quirks = r#"
    changes = 0
    def getattr(self, path, fh=None):
        self.changes += not os.path.exists(real + "/rests")
        return super().getattr(path) | {"st_ctime": self.changes}"#;
    let script = r#"
        echo data >real/file; for link in {1..200}; do ln real/file real/$link; done
        (($(read_files busy view) < 50)) && echo few
        gridvault verify busy >&2 || echo incomplete
        touch real/rests; gridvault backup calm view; restored calm 200; stat -c %h out/file"#;
    assert_prints(&(through_fuse(quirks) + script), "few incomplete data 201");
}

/// A snapshot in which a write has landed is imitated by changing the image under the mounted file system. After a
/// restart, a snapshot on the same device passes for the file system itself.
const LAND: &str = r#"
        reboot() { cat /proc/sys/kernel/random/uuid >boot; mount --bind boot /proc/sys/kernel/random/boot_id; }
        land() {
            sync -f in; at=$(grep -obaP 'word-\d' in.img | cut -d: -f1)
            printf word-$1 | dd of=in.img bs=1 seek=$at conv=notrunc status=none
            dd if=in/table iflag=nocache count=0 status=none
        }"#;

#[test]
fn a_write_that_lands_after_its_file_was_read_is_backed_up() {
    let script = r#"
        new_ext4 in; echo word-1 >in/table; sleep 0.1
        read_files db in
        reboot; land 2; read_files db in; restored db table; read_files db in
        # Another snapshot has another id.
        next() { umount in; tune2fs -f -U random in.img >&2; mount -o loop in.img in; }
        land 3; next; read_files db in; restored db table
        land 4; next; read_files db in; restored db table"#;
    assert_prints(&format!("{LAND}{script}"), "1 1 word-2 0 1 word-3 1 word-4");
}

#[test]
fn a_write_that_began_long_before_a_snapshot_is_backed_up() {
    let script = r#"
        new_ext4 in; echo word-1 >in/table; touch in/other; sleep 0.1
        edit() { umount in; "$@" in.img >&2; mount -o loop in.img in; }
        edit debugfs -w -R "sif table ctime @$(($(date +%s) - 7200))"
        gridvault backup db in
        reboot; land 2; gridvault backup db in; restored db table; read_files db in"#;
    assert_prints(&format!("{LAND}{script}"), "word-2 0");
}

/// One write is under way in three snapshots. `userfaultfd` holds it up near its end, on the memory with its data.
#[test]
fn a_write_that_lasts_through_several_snapshots_of_btrfs_is_backed_up() {
    let script = r#"
        truncate -s 200M disk.img; mkfs.btrfs -q disk.img >&2; mkdir disk; mount -o loop disk.img disk
        btrfs subvolume create disk/live >&2; touch disk/live/in-place; chattr +C disk/live/in-place
        for file in table in-place still; do head -c 2M /dev/zero >>disk/live/$file; done
        echo small >disk/live/small; sync -f disk; sleep 0.1
        night() {
            btrfs subvolume snapshot -r disk/live disk/night >&2; read_files db disk/night
            btrfs subvolume delete disk/night >&2
        }
        export -f night read_files
        /usr/bin/python3 - >&2 <<'END'
import ctypes, fcntl, mmap, os, platform, struct, subprocess, threading
faults = ctypes.CDLL(None).syscall({"x86_64": 323, "aarch64": 282}[platform.machine()], os.O_CLOEXEC)
pages, word = mmap.mmap(-1, 2 << 20, mmap.MAP_PRIVATE), ctypes.create_string_buffer(b"landed".ljust(4096))
pages.madvise(mmap.MADV_NOHUGEPAGE)
pages[:-4096] = bytes(len(pages) - 4096)
address = ctypes.addressof(ctypes.c_char.from_buffer(pages)) + len(pages) - 4096
control = lambda command, *fields: fcntl.ioctl(faults, command, struct.pack(f"{len(fields)}Q", *fields))
control(0xC018AA3F, 0xAA, 0, 0)
control(0xC020AA00, address, 4096, 1, 0)
for file in "table", "in-place":
    threading.Thread(target=os.pwrite, args=(os.open("disk/live/" + file, os.O_WRONLY), pages, 0)).start()
    os.read(faults, 32)
try:
    for night in range(3): subprocess.check_call(["bash", "-ec", "night"])
finally:
    control(0xC028AA03, address, ctypes.addressof(word), 4096, 0, 0)
END
        night >&2; restored db table | tr -d '\0'; tr -d '\0' <out/in-place
        rm disk/live/in-place; night >&2; night"#;
    assert_prints(script, "landed landed 0");
}

/// The write is held up by `userfaultfd`, on the memory that it takes its data from.
const DIRECT_WRITE: &str = r#"
        head -c 4096 /dev/zero >in/table; chown 1234 in/table; sync -f in; sleep 0.1
        /usr/bin/python3 - <<'END'
import ctypes, fcntl, mmap, os, platform, struct, subprocess, threading
libc = ctypes.CDLL(None)
faults = libc.syscall({"x86_64": 323, "aarch64": 282}[platform.machine()], os.O_CLOEXEC)
page, word = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE), ctypes.create_string_buffer(b"landed".ljust(4096))
address = ctypes.addressof(ctypes.c_char.from_buffer(page))
control = lambda command, *fields: fcntl.ioctl(faults, command, struct.pack(f"{len(fields)}Q", *fields))
control(0xC018AA3F, 0xAA, 0, 0)
control(0xC020AA00, address, 4096, 1, 0)
writer = threading.Thread(target=os.pwrite, args=(os.open("in/table", os.O_WRONLY | os.O_DIRECT), page, 0))
writer.start()
os.read(faults, 32)
try:
    for night in range(int(os.getenv("nights", 3))): subprocess.check_call("sleep 0.1; $launcher gridvault backup db in", shell=True)
finally:
    control(0xC028AA03, address, ctypes.addressof(word), 4096, 0, 0)
END
        gridvault backup db in; restored db table | tr -d '\0'"#;

#[test]
fn a_direct_write_that_lasts_through_several_backups_is_backed_up() {
    assert_prints(&format!("new_ext4 in {DIRECT_WRITE}; gridvault backup db in; read_files db in"), "landed 0");
}

#[test]
fn a_direct_write_that_lands_after_the_first_backup_is_in_the_second() {
    assert_prints(&format!("new_ext4 in; export nights=1 {DIRECT_WRITE}; read_files db in"), "landed 0");
}

#[test]
fn such_a_write_is_backed_up_where_no_lease_can_be_had() {
    let before = "new_ext4 in; export launcher='setpriv --bounding-set -lease'";
    // No write can have been under way since before the machine started.
    let after = r#"umount in; debugfs -w -R "sif table ctime @1000" in.img >&2; mount -o loop in.img in
        for night in 1 2; do $launcher gridvault backup db in; done; $launcher gridvault backup db in --json |
            grep -oP '"read_files":\K\d+'"#;
    assert_prints(&format!("{before} {DIRECT_WRITE}; {after}"), "landed 0");
}

const OVERLAY: &str = "new_ext4 disk; mkdir in disk/{lower,upper,work}
        mount -t overlay -o lowerdir=disk/lower,upperdir=disk/upper,workdir=disk/work none in";

#[test]
fn such_a_write_is_backed_up_from_an_overlay() {
    assert_prints(&format!("{OVERLAY} {DIRECT_WRITE}; gridvault backup db in; read_files db in"), "landed 0");
}

/// A script that backs a new overlay up on 20 nights. Once a backup has begun to scan, Python's `step(n)` is called again
/// and again. It prints each outcome that occurred: `incomplete`, `whole`, or `lacking` the lower layer's file,
/// which is a `ledger` or an empty `first`. `step` may set a `wrapper` that the backups run under.
fn nights_on_an_overlay(step: &str) -> String {
    let script = r#"
def is_scanning(backup):
    try: return any("/in/wide" in os.readlink(it) for it in glob.glob(f"/proc/{backup.pid}/fd/*"))
    except OSError: return False
outcomes = set()
for night in range(20):
    subprocess.check_call(f"""mkdir disk/{night} disk/work{night}
        mount -t overlay -o lowerdir=disk/lower,upperdir=disk/{night},workdir=disk/work{night} none in""", shell=True)
    backup = subprocess.Popen([*wrapper, "gridvault", "backup", f"night{night}", "in"], stdout=2)
    while backup.poll() is None and not is_scanning(backup): pass
    for n in itertools.takewhile(lambda _: backup.poll() is None, itertools.count()):
        step(n)
        time.sleep(0.0005)
    listed = subprocess.run(["gridvault", "files", f"night{night}", "--json"], capture_output=True).stdout.splitlines()
    has_it = any(b"ledger" in line or b"first" in line and json.loads(line).get("bytes") == 0 for line in listed)
    outcomes.add("incomplete" if backup.returncode else "whole" if has_it else "lacking")
    subprocess.check_call(["umount", "in"])
"#;
    format!(
        "new_ext4 disk; mkdir -p in disk/lower/{{a,z/z/z,wide/{{1..300}}}}; touch disk/lower/{{a/ledger0,log}}
/usr/bin/python3 - <<'END'
import glob, itertools, json, os, shutil, subprocess, time
wrapper = []{step}{script}print(*outcomes, sep='\\n', file=open('outcomes', 'w'))
END"
    )
}

/// Its first move copies it up, which gives it a new birth time.
#[test]
fn a_lower_file_that_keeps_moving_on_an_overlay_is_stored_or_named_as_missing() {
    let step = r#"
at = lambda n: f"in/{['a', 'z/z/z'][n % 2]}/ledger{n}"
def step(n):
    os.rename(at(n), at(n + 1))
    os.utime(at(n + 1))"#;
    assert_prints(&format!("{}\ngrep lacking outcomes || echo never", nights_on_an_overlay(step)), "never");
}

/// Its copy is a file of its own. Once the kernel has dropped it from its cache, nothing tells where it came from.
#[test]
fn a_lower_file_with_a_second_link_that_keeps_moving_is_stored_or_named_as_missing() {
    let step = r#"
os.link("disk/lower/a/ledger0", "disk/outside")
at = lambda n: f"in/{['a', 'z/z/z'][n % 2]}/ledger{n}"
def step(n):
    os.rename(at(n), at(n + 1))
    os.utime(at(n + 1))
    if n == 0: subprocess.check_call("mount -o remount in", shell=True)"#;
    assert_prints(&format!("{}\ngrep lacking outcomes || echo never", nights_on_an_overlay(step)), "never");
}

/// It has been read by the time that it begins to move. But what was read is dropped, since another file takes its name.
#[test]
fn such_a_link_is_not_lost_if_it_begins_to_move_in_a_later_scan() {
    let step = r#"
os.rename("disk/lower/a/ledger0", "disk/lower/z/z/z/first")
os.link("disk/lower/z/z/z/first", "disk/outside")
at = lambda n: f"in/{['a', 'z/z/z'][n % 2]}/ledger{n}"
def is_watching():
    try: return any("inotify" in os.readlink(it) for it in glob.glob(f"/proc/{backup.pid}/fd/*"))
    except OSError: return False
def step(n):
    if n > 0: return os.rename(at(n), at(n + 1))
    while backup.poll() is None and not is_watching(): os.utime("in/z")
    os.rename("in/z/z/z/first", at(1))
    open("in/z/z/z/first", "w").write("another")
    subprocess.check_call("mount -o remount in", shell=True)"#;
    assert_prints(&format!("{}\ngrep lacking outcomes || echo never", nights_on_an_overlay(step)), "never");
}

/// A queue keeps the scans going, and the link stays put until one of them has seen all moves.
#[test]
fn such_a_link_is_not_lost_if_it_begins_to_move_once_new_files_are_no_longer_followed() {
    let step = r#"
os.rename("disk/lower/a/ledger0", "disk/lower/first")
os.link("disk/lower/first", "disk/outside")
at = lambda n: f"in/{['a', 'z/z/z'][n % 2]}/ledger{n}"
jobs = itertools.count()
def churn():
    open(f"in/job{night}-{(job := next(jobs))}", "w").close()
    if os.path.exists(old := f"in/job{night}-{job - 5}"): os.unlink(old)
    time.sleep(0.0005)
def is_watching():
    try: return any("inotify" in os.readlink(it) for it in glob.glob(f"/proc/{backup.pid}/fd/*"))
    except OSError: return False
def step(n):
    if n > 0: return os.rename(at(n), at(n + 1))
    while backup.poll() is None and not is_watching(): churn()
    for _ in range(10 * night): churn()
    os.rename("in/first", at(1))
    open("in/first", "w").write("another")
    subprocess.check_call("mount -o remount in", shell=True)"#;
    assert_prints(&format!("{}\ngrep lacking outcomes || echo never", nights_on_an_overlay(step)), "never");
}

/// Before Linux 6.6 an overlay gives no handles. A seccomp filter imitates that.
#[test]
fn a_lower_file_that_is_written_and_keeps_moving_is_not_lost_where_an_overlay_gives_no_handles() {
    let step = r#"
import ctypes, struct
name_to_handle_at = {"x86_64": 303, "aarch64": 264}[os.uname().machine]
# Load the call's number; if it is that one, fail with EINVAL; else allow it.
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, name_to_handle_at), (6, 0, 0, 0x50000 | 22), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
assert ctypes.CDLL(None).prctl(22, ctypes.c_ulong(2), struct.pack("HP", len(rules), ctypes.addressof(code))) == 0
at = lambda n: f"in/{['a', 'z/z/z'][n % 2]}/ledger{n}"
def step(n):
    os.rename(at(n), at(n + 1))
    print("more", file=open(at(n + 1), "a"))"#;
    assert_prints(&format!("{}\ngrep lacking outcomes || echo never", nights_on_an_overlay(step)), "never");
}

fn assert_ordinary_nights_on_an_overlay_are_complete(wrapper: &str) {
    let step = r#"
def step(n):
    print("more", file=open("in/log", "a"))
    if n % 10 == 9: os.rename("in/log", "in/log.1")
    os.makedirs(f"in/unpacked{n}/deep")
    open(f"in/unpacked{n}/deep/file", "w").close()
    for path in "deep/file", "deep", "": os.utime(f"in/unpacked{n}/{path}", (1, 1))
    shutil.rmtree(f"in/unpacked{n - 3}", ignore_errors=True)"#;
    let nights = nights_on_an_overlay(&format!("{step}\nwrapper = '{wrapper}'.split()"));
    // An older overlay does not tell its layers apart, so what is unpacked there counts as old.
    let is_recent = "printf '6.6\\n%s' $(uname -r) | sort -CV || { echo whole; exit; }";
    assert_prints(&format!("{is_recent}\n{nights}\ncat outcomes"), "whole");
}

#[test]
fn an_ordinary_night_on_an_overlay_is_complete() {
    assert_ordinary_nights_on_an_overlay_are_complete("");
}

/// The delay lets a thing be deleted between the look at it and the question how old it is.
#[test]
fn what_is_unpacked_and_deleted_while_its_age_is_asked_is_not_missed() {
    let delay = "-P deep -e trace=statx -e inject=statx:delay_exit=10000";
    assert_ordinary_nights_on_an_overlay_are_complete(&format!("strace -Dfqq --seccomp-bpf -o /dev/null {delay}"));
}

/// An overlay grants a lease on a file that is mapped, once it is closed.
#[test]
fn a_second_write_to_a_mapped_page_of_an_overlay_is_backed_up() {
    let script = r#"
        echo zero >in/table
        /usr/bin/python3 - <<'END'
import mmap, os, subprocess
page = mmap.mmap(os.open("in/table", os.O_RDWR), 0)
os.closerange(3, 100)
for word in b"once", b"once", b"more":
    if page[:4] != word: page[:4] = word
    subprocess.check_call("sleep 0.1; gridvault backup db in", shell=True)
END
        restored db table"#;
    assert_prints(&format!("{OVERLAY} {script}"), "more");
}

/// Only root and a file's owner can ask whether it has writers.
#[test]
fn a_second_write_to_a_mapped_page_of_another_user_is_backed_up() {
    let script = r#"
        new_ext4 in; echo zero >in/table; chown 1234 in/table
        /usr/bin/python3 - <<'END'
import mmap, os, subprocess
page = mmap.mmap(os.open("in/table", os.O_RDWR), 0)
for word in b"once", b"once", b"more":
    if page[:4] != word: page[:4] = word
    subprocess.check_call("sleep 0.1; setpriv --bounding-set -lease gridvault backup db in", shell=True)
END
        restored db table"#;
    assert_prints(script, "more");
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
    assert_prints(script, "1 0 0 1");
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

/// Stores of packages give all files one time, and link them. This pool has no time of change either.
#[test]
fn nor_are_those_whose_sizes_and_times_agree_too() {
    let script = r#"
        mkdir -p pool/{a,b} view
        for disk in a b; do
            mount -t tmpfs none pool/$disk; cd pool/$disk
            echo $disk >file; ln -s $disk pointer; echo same | tee private marked >&2; setfattr -n trusted.disk -v $disk marked
            test $disk = a || chmod 600 private
            for name in *; do ln -P $name $name.link; done; touch -hd @1000 *; cd ../..
        done
        bindfs -f --ctime-from-mtime pool view & trap "kill $!" EXIT
        until mountpoint -q view; do kill -0 $!; sleep 0.1; done
        stat -c %i view/?/file | uniq | wc -l; read_files pool view
        restored pool '?/file*'; readlink out/?/pointer; stat -c %a out/?/private; getfattr --only-values -n trusted.disk out/?/marked
        echo; stat -c %h out/?/* | uniq"#;
    assert_prints(script, "1 6 a a b b a b 644 600 ab 2");
}

/// strace gives the pool the type of NFS, whose stamps are believed. So the last night takes all over unread.
#[test]
fn files_of_a_pool_behind_nfs_are_told_apart_on_every_night() {
    let script = r#"
        mkdir -p pool/{a,b} view
        for disk in a b; do
            mount -t tmpfs none pool/$disk; echo $disk >pool/$disk/file; ln pool/$disk/{file,link}
            touch -d @1000.5 pool/$disk/file
        done
        bindfs -f --ctime-from-mtime pool view & trap "kill $!" EXIT
        until mountpoint -q view; do kill -0 $!; sleep 0.1; done
        stat -c %i view/?/file | uniq | wc -l
        for night in 1 2 3; do
            strace -fqq -o calls -e trace=fstatfs -e inject=fstatfs:poke_exit=@arg2=69690000 \
                gridvault backup pool view --json >summary
            restored pool '?/*'; stat -c %h out/?/* | uniq
        done
        grep -oP '"read_files":\K\d+' summary"#;
    assert_prints(script, "1 a a b b 2 a a b b 2 a a b b 2 0");
}

/// bindfs cannot tell where holes are.
#[test]
fn a_sparse_file_of_a_share_comes_back_with_holes_and_a_full_one_without() {
    let script = r#"
        mkdir real view; new_ext4 small; head -c 1M /dev/zero >real/reserved
        head -c 100000 /dev/urandom >real/sparse; truncate -s 40M real/sparse
        for at in 300000 310000 2097100 9000000 20971520; do echo data | dd of=real/sparse bs=1 seek=$at conv=notrunc status=none; done
        bindfs -f real view & trap "kill $!" EXIT
        until mountpoint -q view; do kill -0 $!; sleep 0.1; done
        gridvault backup disks view; gridvault restore disks small/out; diff -r real small/out
        (($(stat -c %b small/out/sparse) < 512 && $(stat -c %b small/out/reserved) >= 2048)) && echo alike"#;
    assert_prints(script, "alike");
}

#[test]
fn a_restore_takes_from_a_folder_the_attributes_that_its_backup_lacks() {
    let script = r#"
        mkdir in; mount -t tmpfs none in; mkdir in/{folder,unread}; touch in/folder/file; setfattr -n trusted.own -v 1 in/folder
        # Linux cannot list over 64 KiB of names.
        crowd() { for n in {1..300}; do setfattr "$@" trusted.$(printf %0240d $n) in/unread; done; }
        crowd -n; gridvault backup tree in || echo $?; crowd -x
        for name in trusted.later security.label; do setfattr -n $name -v 1 in in/{folder,unread}; done
        gridvault restore tree in || echo $?
        for folder in in/folder in/unread in; do getfattr -m - $folder | grep -v '#' | sort | xargs | tr ' ' ,; done"#;
    let untouched = "security.label,trusted.later";
    assert_prints(script, &format!("1 1 security.label,trusted.own {untouched} {untouched}"));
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
fn a_restore_into_a_directory_that_exists_opens_no_private_tree() {
    let script = r#"
        reads() { as_user cat $1 || echo no; }
        mkdir -p home/alice empty used/alice private; mkdir -m 1777 shared; touch used/alice/other private/other
        echo secret >home/alice/diary; chmod 700 home/alice private
        gridvault backup alice home/alice; gridvault backup home home
        gridvault restore alice empty; reads empty/diary; cat empty/diary
        for line in 'alice used' 'alice shared diary' 'home used alice/diary'; do
            gridvault restore $line || echo $?
        done
        find used shared -name diary; stat -c %a used used/alice shared
        gridvault restore alice private; gridvault restore alice home/alice; gridvault restore home shared alice/diary
        reads shared/alice/diary"#;
    assert_prints(script, "no secret 1 1 1 755 755 1777 no");
}

#[test]
fn a_restore_into_a_directory_that_exists_shows_no_names_that_were_secret() {
    let script = r#"
        mkdir -m 711 links; mkdir out; echo secret >links/hard-to-guess
        gridvault backup links links; gridvault restore links out; as_user sh -c 'cat out/*' || echo no"#;
    assert_prints(script, "no");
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
fn a_file_that_keeps_changing_is_read_once_for_all_its_links() {
    let grid = Grid::up("--nodes 12");
    fs::create_dir(grid.path("in")).unwrap();
    let file = fs::File::create(grid.path("in/file")).unwrap();
    (0..100).for_each(|island| file.write_all_at(&[1; 4096], island * 8192).unwrap());
    (0..1000).for_each(|n| fs::hard_link(grid.path("in/file"), grid.path(&format!("in/link{n}"))).unwrap());
    let summary = thread::scope(|scope| {
        let backup = scope.spawn(|| grid.run("backup home in --json").json());
        while !backup.is_finished() {
            file.write_all_at(&[1], file.metadata().unwrap().len() % 2).unwrap();
        }
        backup.join().unwrap()
    });
    assert!(summary["bytes"].as_u64().unwrap() < MIB, "{summary}");
    grid.shell("gridvault restore home all && cmp in/file all/link7 && test all/file -ef all/link999").succeeds();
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
