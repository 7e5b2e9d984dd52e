"""Makes each call, and records it."""

import contextlib
import datetime
import hashlib
import json
import os
import random
import shutil
import signal
import stat
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from grids import BIN, serial
from sites import OUT, TOP, A

book, book_lock, stopping = open(f"{OUT}/record.jsonl", "w"), threading.Lock(), threading.Event()
SECRET = f"{TOP}/secret"
known = {}  # (domain, key): {version: the entry that stored it}. It only steers the readers.


def note(**entry):
    entry.setdefault("start", time.time())
    entry.setdefault("end", time.time())
    with book_lock:
        print(json.dumps(entry), file=book, flush=True)
    return entry


def digest(data):
    return hashlib.sha1(data).hexdigest()[:16]


def rows(code, out):
    return {"rows": [json.loads(line) for line in out.splitlines() if line.endswith(b"}")]}


def call(grid, domain, op, *arguments, token=None, only=None, timeout=60, harm=None, after=None, cache="cache", **entry):
    """Runs one command and records it. `harm` is given the process."""
    sealed = [f"--secret={SECRET}"] * (
        "sealed" in entry.get("key", "") and op in "put backup get restore diff files verify".split()
    )
    # One token makes both sealed and plain backups.
    sealed = sealed or ["--unsealed"] * (op in ("put", "backup"))
    command = [
        BIN,
        f"--config={grid.config(token or domain or 'admin', only)}",
        f"--timeout={timeout}s",
        "--threads=2",
        *sealed,
        *map(str, arguments),
    ]
    start = time.time()
    process = subprocess.Popen(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        env=os.environ | {"XDG_CACHE_HOME": f"{TOP}/{cache}"},
    )
    if harm:
        entry["harmed"] = harm(process)
    try:
        out, errors = process.communicate(timeout=timeout + 180)
    except subprocess.TimeoutExpired:
        process.kill()
        (out, errors), entry["hung"] = process.communicate(), True
    end, code, errors = time.time(), process.returncode, errors.decode(errors="replace").strip()
    return note(
        op=op,
        grid=grid.name,
        domain=domain,
        args=" ".join(map(str, arguments)),
        start=start,
        end=end,
        exit=code,
        only=only,
        stderr=errors[-700:],
        **entry | (after(code, out) if after else {}),
    )


def mistreat(rng, often=0.12):
    """Now and then a client is killed, or frozen for some epochs."""

    def harm(process):
        time.sleep(rng.uniform(0.01, 0.3))
        if rng.random() < 0.6:
            process.kill()
            return "killed"
        if process.poll() is None:
            process.send_signal(signal.SIGSTOP)
            stopping.wait(rng.choice([3, 10, 25, 45]))
            process.send_signal(signal.SIGCONT)
            return "frozen"

    return harm if rng.random() < often else None


def store(grid, domain, key, op, source, flags=(), **entry):
    def after(code, out):
        return {k: v for k, v in json.loads(out).items() if k != "key"} if out.endswith(b"}\n") else {}

    entry = call(grid, domain, op, op, key, "--json", *flags, *source, key=key, flags=list(flags), after=after, **entry)
    if entry["exit"] == 0 and grid is A:
        known.setdefault((domain, key), {})[entry["version"]] = entry
    return entry


def put(grid, domain, key, data, flags=(), stall=0, **entry):
    path = f"{TOP}/ram/in-{next(serial)}"
    with open(path, "wb") as file:
        file.write(data)
    half = random.randrange(len(data) + 1)
    source = (
        ["--", "sh", "-c", f"head -c {half} {path}; sleep {stall}; tail -c +{half + 1} {path}"]
        if stall
        else random.choice([[path], ["--", "cat", path]])
    )
    entry = store(grid, domain, key, "put", source, flags, hash=digest(data), size=len(data), stall=stall, **entry)
    os.remove(path)
    return entry


def manifest(top):
    """path: [type, content, mode, time]"""

    def fail(error):
        raise error

    found = {}
    for folder, folders, files in os.walk(top, onerror=fail):
        for path in (f"{folder}/{name}" for name in folders + files):
            about = os.lstat(path)
            kind = "l" if stat.S_ISLNK(about.st_mode) else "d" if stat.S_ISDIR(about.st_mode) else "f"
            body = os.readlink(path) if kind == "l" else digest(open(path, "rb").read()) if kind == "f" else ""
            found[os.path.relpath(path, top)] = [kind, body, about.st_mode & 0o7777, about.st_mtime_ns]
    return found


def tree_hash(found):
    return digest(json.dumps(found, sort_keys=True).encode())


def read(grid, domain, key, version=None, at=None, **entry):
    flags = (
        [f"--version={version}"]
        if version
        else [f"--at={datetime.datetime.fromtimestamp(at, datetime.UTC).isoformat(timespec='milliseconds')}"]
        if at
        else []
    )
    flags += ["--last-known"] * entry.get("last_known", False)
    if "dir" not in key:
        return call(
            grid,
            domain,
            "get",
            "get",
            key,
            *flags,
            key=key,
            version=version,
            at=at,
            after=lambda code, out: {} if code else {"hash": digest(out)},
            **entry,
        )
    path = f"{TOP}/ram/out-{next(serial)}"
    entry = call(
        grid,
        domain,
        "restore",
        "restore",
        key,
        path,
        *flags,
        key=key,
        version=version,
        at=at,
        after=lambda code, _: {} if code else {"hash": tree_hash(manifest(path))},
        **entry,
    )
    shutil.rmtree(path, ignore_errors=True)
    return entry


def ls(grid, domain, prefix="", **entry):
    def after(code, out):
        names = "key version address id time began locked_until origin bytes sealed".split()
        return {"rows": [] if code else [{name: row[name] for name in names} for row in rows(code, out)["rows"]]}

    return call(grid, domain, "ls", "ls", prefix, "--versions", "--json", prefix=prefix, after=after, **entry)


def rm(grid, domain, key, version=None, **entry):
    entry = call(grid, domain, "rm", "rm", key, *[f"--version={version}"] * bool(version), key=key, version=version, **entry)
    return entry


def status(grid, only=None, **entry):
    whole = {}

    def after(code, out):
        with contextlib.suppress(ValueError):
            whole.update(json.loads(out))
            return (
                {
                    name: whole[name]
                    for name in "health settled margin epoch blocks lost_blocks doubtful_blocks coordinator obstacle".split()
                }
                | {
                    "audit_failed": whole["collection"]["audit_failed"],
                    "supernodes": len(whole["supernodes"]),
                    "nodes": len(whole["nodes"]),
                    "down": [node["name"] for node in whole["nodes"] if not node["up"]],
                }
                | ({"whole": whole} if whole["health"] == "unavailable" else {})
            )
        return {}

    call(grid, None, "status", "status", "--json", only=only, timeout=8, after=after, **entry)
    return whole


def heal(grid, limit=180):
    start = time.time()
    while time.time() - start < limit:
        now = status(grid)
        if (
            now
            and now["health"] == "healthy"
            and now["coordinator"]
            and set(grid.nodes) <= {n["name"] for n in now["nodes"] if n["up"]}
        ):
            note(op="heal", grid=grid.name, start=start, met=True)
            return now
        time.sleep(0.5)
    note(op="heal", grid=grid.name, start=start, met=False, status=now)
    return now


def sync(source, target, domain, *flags, **entry):
    to = target.config("admin" if flags else f"{domain}-copy")
    entry = call(
        source,
        domain,
        "sync",
        "sync",
        f"--to={to}",
        "--json",
        *flags,
        *[f"--domain={domain}"] * bool(flags),
        target=target.name,
        flags=flags,
        after=rows,
        **entry,
    )
    return ls(target, domain, synced=[entry["start"], entry["end"]] if entry["exit"] == 0 else None, final=entry.get("final"))[
        "rows"
    ]


def read_listed(grid, domain, row, **entry):
    return read(grid, domain, row["key"], row["version"], address=row["address"], **entry)


def together(work, items):
    with ThreadPoolExecutor(6) as pool:
        return list(pool.map(work, items))
