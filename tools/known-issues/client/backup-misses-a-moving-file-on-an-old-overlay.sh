#!/bin/bash
# A file of an overlay's lower layer begins to move late in a backup, is written, and loses its name to another. Before
# Linux 6.6 an overlay gives no handles, which is imitated by a seccomp filter.
# The backup must hold the file, or fail.
. "$(dirname "$0")/lib.sh"
need mkfs.ext4
mkdir disk in; must mkfs.ext4 -q -I 256 disk.img 64M; must mount -o loop disk.img disk
mkdir -p disk/lower/{a,z/z/z,wide/{1..300}}; touch disk/lower/{first,log}
python3 - <<'END'
import ctypes, glob, itertools, json, os, random, struct, subprocess, sys, time
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))
program, name_to_handle_at = os.environ["GRIDVAULT_BIN"], {"x86_64": 303, "aarch64": 264}[os.uname().machine]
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
    backup, n = subprocess.Popen([program, "backup", f"night{night}", "in"], stdout=2), 0
    # A queue keeps the scans going. The file stays put until about the third.
    jobs = itertools.count()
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
    files = lambda: subprocess.check_output([program, "files", f"night{night}", "--json"]).splitlines()
    is_it = lambda line: b"ledger" in line or b"first" in line and json.loads(line).get("bytes") == 0
    if backup.returncode == 0 and not any(map(is_it, files())):
        print(f"backup {night + 1} exited 0 without the file")
        sys.exit(1)
    subprocess.check_call(["umount", "in"])
print("none of 40 backups lacked the file in silence")
END
