//! Files that change while they are read, and trees that change where the kernel does not tell.

use std::{
    fs::{self, File},
    io::Write,
    thread,
};

use crate::{
    harness::{Grid, MIB},
    odd_files::{assert_prints, through_fuse},
};

/// `change(path, n)` is called before the nth time that the file's second half begins to be read.
fn changing_under_fuse(change: &str) -> String {
    through_fuse(&format!(
        r#"
    readings = 0
    def getattr(self, path, fh=None): return super().getattr(path) | {{"st_ctime": os.lstat(path).st_ctime_ns}}
    def read(self, path, size, offset, fh):
        if offset <= 1 << 20 < offset + size:
            self.readings += 1
            with open(path, "r+b", buffering=0) as file: self.change(file, self.readings)
        return os.pread(fh, size, offset)
    def change(self, file, n):{change}"#
    )) + "\nhead -c 2M /dev/zero >real/table"
}

#[test]
fn a_file_that_changes_once_while_it_is_read_is_read_again() {
    let change = r#"
        if n == 1: file.write(b"new"), file.seek(-3, 2), file.write(b"new")"#;
    let script = "\ngridvault backup db view; restored db table | tr -d '\\0'";
    assert_prints(&(changing_under_fuse(change) + script), "newnew");
}

#[test]
fn a_file_that_is_cut_short_and_filled_again_is_not_taken_for_one_that_grew() {
    let quirks = r#"
    was_cut = False
    def read(self, path, size, offset, fh):
        if offset < 1 << 20 or self.was_cut: return os.pread(fh, size, offset)
        self.was_cut = True
        with open(path, "wb") as file: file.write(bytes(2 << 20))
        return b"""#;
    let script = "\nhead -c 2M /dev/zero >real/table; touch -d @0 real/table; gridvault backup db view; restored db table | wc -c";
    assert_prints(&(through_fuse(quirks) + script), "2097152");
}

/// A database extends its file, and points to the new end from a page that has yet to be read.
#[test]
fn a_file_that_grows_while_it_is_read_is_read_to_its_new_end() {
    let change = r#"
        if n == 1: file.seek(-7, 2), file.write(b"pointer+target")"#;
    let script = "\ngridvault backup db view; restored db table | tr -d '\\0'";
    assert_prints(&(changing_under_fuse(change) + script), "pointer+target");
}

#[test]
fn a_file_that_keeps_changing_is_stored_marked_and_named_and_retires_nothing() {
    let change = r#"
        file.write(b"%d" % n), file.seek(0, 2), file.write(b"growing too")"#;
    let script = r#"
        versions() { gridvault ls db --versions --json | grep -oP '"version":\K\d+' | paste -sd,; }
        gridvault backup db real
        gridvault backup db view --replace 2>said || echo $?; grep -c 'error: "./table".*--allow-changing' said; versions
        gridvault ls db --json | grep -o '"incomplete":\w*'; gridvault files db --json | grep -o '"torn":\w*'
        gridvault restore db out 2>&1 | grep -c 'warning: "./table".*mixture'; test -s out/table
        gridvault ls db | grep -o distrusted; gridvault expire db --keep-last 1 >&2; versions
        gridvault backup db view --replace --allow-changing 2>said; grep -c 'warning: "./table"' said; versions"#;
    assert_prints(
        &(changing_under_fuse(change) + script),
        r#"1 1 1,2 "incomplete":false "torn":true 1 distrusted 1,2 1 3"#,
    );
}

/// As when a program on the server has mapped the file.
#[test]
fn a_remote_file_that_changes_and_keeps_its_times_is_read_again_or_marked() {
    let change = r#"
        if n == 1 or os.path.exists("busy"): file.write(b"%d" % n), file.seek(-1, 2), file.write(b"%d" % (n % 10))
    def getattr(self, path, fh=None): return super().getattr(path) | {"st_ctime": 1.5, "st_mtime": 1.5}"#;
    let script = r#"
        gridvault backup db view; restored db table | tr -d '\0'; echo; touch busy
        gridvault backup db view --replace || echo $?; gridvault files db --json | grep -o '"torn":\w*'
        gridvault ls db --versions --json | wc -l"#;
    assert_prints(&(changing_under_fuse(change) + script), r#"11 1 "torn":true 2"#);
}

/// Last night's reading stands for the second one. That of a torn file does not, though tonight's may be torn alike.
#[test]
fn a_remote_file_is_read_once_if_it_is_as_last_night_and_twice_otherwise() {
    let change = r#"
        with open("readings", "a") as log: print(n, file=log)
        if os.path.exists("busy"): file.seek(-1, 2), file.write(b"%d" % (n % 2))
    def getattr(self, path, fh=None): return super().getattr(path) | {"st_ctime": 1.5, "st_mtime": 1.5}"#;
    let script = r#"
        night() { : >readings; gridvault backup db view || echo failed; wc -l <readings; }
        night; night; night; restored db table | cmp - real/table
        printf new | dd of=real/table conv=notrunc; night; night; restored db table | cmp - real/table
        touch busy; printf 9 | dd of=real/table conv=notrunc; night; night"#;
    let server = changing_under_fuse(change).replace("/dev/zero", "/dev/urandom");
    assert_prints(&(server + script), "2 1 1 2 1 failed 4 failed 4");
}

/// The writer sets the start and then the end of the file. Once a mapped page is dirty, that moves no time.
#[test]
fn a_backup_that_exits_0_holds_no_mixture_of_a_file_that_is_written_or_mapped() {
    const SCRIBE: &str = "import mmap, os, subprocess, sys
file, size = os.open('in/table', os.O_RDWR), 32 << 20
pages = mmap.mmap(file, size)
def write(count):
    for at in 0, size - 8:
        if sys.argv[1] == 'mapped': pages[at:at + 8] = count.to_bytes(8, 'big')
        else: os.pwrite(file, count.to_bytes(8, 'big'), at)
for night in range(5):
    backup, count = subprocess.Popen(['gridvault', 'backup', 'db', 'in']), 1
    while backup.poll() is None: write(count := count + 1)
    subprocess.check_call(['gridvault', 'restore', 'db', 'out'])
    got = open('out/table', 'rb').read()
    assert backup.returncode == 1 or int.from_bytes(got[:8], 'big') - int.from_bytes(got[-8:], 'big') in (0, 1)
subprocess.check_call(['gridvault', 'backup', 'db', 'in'])";
    let grid = Grid::up("--nodes 12");
    fs::create_dir(grid.path("in")).and_then(|()| fs::write(grid.path("scribe.py"), SCRIBE)).unwrap();
    for maker in ["head -c 32M /dev/zero >", "truncate -s 32M"] {
        for way in ["written", "mapped"] {
            grid.shell(&format!("rm -f in/table; {maker} in/table && /usr/bin/python3 scribe.py {way}")).succeeds();
        }
    }
}

#[test]
fn a_log_that_only_grows_fails_no_backup() {
    let grid = Grid::up("--nodes 12");
    fs::create_dir(grid.path("in")).unwrap();
    let mut log = File::create(grid.path("in/log")).unwrap();
    log.write_all(&vec![1; 8 * MIB as usize]).unwrap();
    let night =
        "gridvault backup var in --replace && gridvault restore var out && cmp -n $(wc -c <out/log) in/log out/log";
    thread::scope(|scope| {
        let backups = scope.spawn(|| (0..10).for_each(|_| drop(grid.shell(night).succeeds())));
        for line in (0..).take_while(|_| !backups.is_finished()) {
            writeln!(log, "{line}").unwrap();
        }
    });
}

/// Another client of a network file system is imitated by moving a folder behind a FUSE mount, which caches attributes.
#[test]
fn a_folder_that_another_machine_keeps_moving_is_stored_or_the_backup_fails() {
    let script = r#"
        mkdir -p home server/0/project; echo x >server/notes; (cd server/0/project; seq -f file%g 20 | xargs touch)
        bindfs -f server home & server=$!; trap 'kill $server $mover' EXIT
        until mountpoint -q home; do kill -0 $server; sleep 0.1; done
        gridvault backup home home; ls -lR home >&2
        /usr/bin/python3 -c 'if True:
            import itertools, os
            for n in itertools.takewhile(lambda _: not os.path.exists("rest"), itertools.count()):
                os.mkdir(f"server/{n + 1}")
                os.rename(f"server/{n}/project", f"server/{n + 1}/project")
                os.rmdir(f"server/{n}")' & mover=$!
        held() { gridvault files $1 | grep -o 'file[0-9]*$' | sort -u | wc -l; }
        for night in {1..30}; do
            if gridvault backup home home 2>>said; then test $(held home) = 20; fi
        done
        grep -q 'names kept changing in \["./".*--allow-changing' said && echo named
        # A scan that finds the files while the mover stands still may then fail to read them.
        until gridvault backup accepted home --allow-changing 2>said; do grep -q 'moved each time' said; done
        touch rest; wait $mover; mover=; sleep 1.1; gridvault backup home home --replace; held home"#;
    assert_prints(script, "named 20");
}

/// Before Linux 6.6 an overlay gives no handles, which a seccomp filter imitates. The file stays put until about the
/// third scan, and then moves, is written, and loses its name to another.
#[test]
fn a_lower_file_that_moves_late_on_an_overlay_without_handles_is_stored_or_the_backup_fails() {
    let script = r#"
mkdir disk in; mkfs.ext4 -q -I 256 disk.img 64M >&2; mount -o loop disk.img disk
mkdir -p disk/lower/{a,z/z/z,wide/{1..300}}; touch disk/lower/{first,log}
/usr/bin/python3 - <<'END'
import ctypes, glob, itertools, json, os, random, struct, subprocess, time
name_to_handle_at = {"x86_64": 303, "aarch64": 264}[os.uname().machine]
# Load the call's number; if it is that one, fail with EINVAL; else allow it.
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, name_to_handle_at), (6, 0, 0, 0x50000 | 22), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
assert ctypes.CDLL(None).prctl(22, ctypes.c_ulong(2), struct.pack("HP", len(rules), ctypes.addressof(code))) == 0
def is_watching(backup):
    try: return any("inotify" in os.readlink(it) for it in glob.glob(f"/proc/{backup.pid}/fd/*"))
    except OSError: return False
at = lambda n: f"in/{['a', 'z/z/z'][n % 2]}/ledger{n}"
for night in range(40):
    subprocess.check_call(f"""mkdir disk/{night} disk/work{night}
        mount -t overlay -o lowerdir=disk/lower,upperdir=disk/{night},workdir=disk/work{night} none in""", shell=True)
    backup, n, jobs = subprocess.Popen(["gridvault", "backup", f"night{night}", "in"], stdout=2), 0, itertools.count()
    def churn():
        open(f"in/job{(job := next(jobs))}", "w").close()
        if job >= 5: os.unlink(f"in/job{job - 5}")
    while backup.poll() is None and not is_watching(backup): churn()
    until = time.monotonic() + random.uniform(0, 0.15)
    while time.monotonic() < until: churn(), time.sleep(0.0005)
    os.rename("in/first", at(0))
    print("another", file=open("in/first", "w"))
    while backup.poll() is None:
        os.rename(at(n), at(n := n + 1))
        print("more", file=open(at(n), "a"))
        time.sleep(0.0005)
    files = lambda: subprocess.check_output(["gridvault", "files", f"night{night}", "--json"]).splitlines()
    is_it = lambda line: b"ledger" in line or b"first" in line and json.loads(line).get("bytes") == 0
    assert backup.returncode == 1 or any(map(is_it, files())), f"night {night} lacks the file"
    subprocess.check_call(["umount", "in"])
print("never")
END"#;
    assert_prints(script, "never");
}

/// btrfs leaves a name out of a listing if it is replaced while that runs.
#[test]
fn a_file_that_is_saved_by_renaming_in_a_large_folder_is_in_every_version() {
    let script = r#"
        truncate -s 300M image; mkfs.btrfs -q image >&2; mkdir pool; mount -o loop image pool
        (cd pool; seq -f session-%06g 30000 | xargs touch state)
        python3 -c 'if True:
            import os, time
            while True: open("pool/new", "w").close(); os.rename("pool/new", "pool/state"); time.sleep(0.001)' &
        trap "kill $!" EXIT
        for night in 1 2 3; do gridvault backup app pool --replace; gridvault files app state | grep -o 'state$'; done"#;
    assert_prints(script, "state state state");
}

#[test]
fn a_folder_that_is_exchanged_while_it_is_read_loses_no_name() {
    let script = r#"
        mkdir -p site/live; touch site/live/page-{1..2000}
        python3 -c 'if True:
            import ctypes, os, shutil, time
            while True:
                os.mkdir("stage")
                for name in os.listdir("site/live"): open(f"stage/{name}", "wb").write(os.urandom(50_000))
                assert ctypes.CDLL(None).renameat2(-100, b"stage", -100, b"site/live", 2) == 0
                shutil.rmtree("stage"); open("published", "w").close(); time.sleep(0.3)' &
        trap "kill $!" EXIT
        until test -e published; do kill -0 $!; sleep 0.1; done
        for night in 1 2 3; do gridvault backup site site --replace --limit 20MiB; gridvault files site | grep -c live/page; done"#;
    assert_prints(script, "2000 2000 2000");
}

/// The backup has the old folder open. If that stays as it is, the version is of the old release.
#[test]
fn a_backup_whose_top_is_replaced_and_emptied_stores_nothing() {
    let script = r#"
        for fate in true 'rm old/page-*'; do
            rm -rf old new current; mkdir old new; ln -s old current; touch {old,new}/page-{1..9}; head -c 150M /dev/urandom >old/a
            gridvault backup site current --replace --limit 20MiB & client=$!
            until kill -STOP $client; ls -l /proc/$client/fd | grep -q old/a; do kill -CONT $client; sleep 0.05; done
            ln -sfn new current; eval $fate; kill -CONT $client
            wait $client && echo 0 || echo $?; gridvault files site | grep -c page
        done"#;
    assert_prints(script, "0 9 1 9");
}
