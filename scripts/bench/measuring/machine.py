"""Running programs, and asking the kernel about them. As a program, it evicts the folder that it is given."""

import contextlib
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

MB, GB, MIB, GIB = 1e6, 1e9, 1 << 20, 1 << 30


class Broken(Exception):
    """A program failed or a promise is broken, as opposed to a target missed."""


def ensure(condition, complaint):
    if not condition:
        raise Broken(complaint)


def note(text):
    print(text, file=sys.stderr, flush=True)


def run(*command, **how):
    """Returns what it printed."""
    done = subprocess.run([*map(str, command)], capture_output=True, text=True, **how)
    ensure(done.returncode == 0, f"{shlex.join(done.args)} ended with {done.returncode}:\n{done.stderr}")
    return done.stdout


def reap(process):
    """Waits for it to end, and returns its CPU seconds and its peak memory in bytes."""
    _, process.returncode, usage = os.wait4(process.pid, 0)
    return usage.ru_utime + usage.ru_stime, usage.ru_maxrss << 10


def cpu_seconds(pids):
    stats = (Path(f"/proc/{pid}/stat").read_text().split(")")[-1].split() for pid in pids)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def peak_memory_bytes(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


def files_under(folder):
    """Unlike a glob, a walk does not mind folders that vanish."""
    return (Path(parent, name) for parent, _, names in os.walk(folder) for name in names)


def evict(paths):
    """Drops files from the page cache, which unlike dropping all of it needs no privilege."""
    for path in paths:
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


if __name__ == "__main__":
    evict(files_under(sys.argv[1]))
