# Closures in loops are called before the loop goes on.
# ruff: noqa: B023
"""The clients that read, copy and administer. Each is a generator, which yields how long to pause."""

import os
import shutil
import subprocess
import time

from calls import (
    SECRET,
    call,
    digest,
    known,
    ls,
    manifest,
    mistreat,
    note,
    put,
    read,
    read_listed,
    rm,
    rows,
    status,
    store,
    sync,
    tree_hash,
)
from faults import suspects
from grids import BIN, serial, sh
from sites import MIB, OUT, TOP, A, B
from writers import edit, material


def reader(rng):
    while True:
        yield 0.7
        if names := [
            (name, list(versions.copy().values()))
            for name, versions in known.copy().items()
            if versions and name[0] not in ("hot", "capped")
        ]:
            (domain, key), entries = rng.choice([n for n in names if "2027" not in n[0][1]] * 3 + names[-12:])
            entry, how = rng.choice(entries[-6:]), rng.randrange(8)
            where = {"only": rng.choice(A.nodes), "timeout": 4} if rng.random() < 0.3 else {}
            if how < 2:
                read(A, domain, key, **where)
            elif how < 4:
                read(A, domain, key, entry["version"], **where)
            elif how < 7:
                read(
                    A,
                    domain,
                    key,
                    at=int(rng.choice([entry["start"], entry["end"], entry["end"] + 1, time.time()]) * 500) / 500 + 0.0031,
                    **where,
                )
            else:
                call(
                    A,
                    domain,
                    "verify",
                    "verify",
                    key,
                    f"--version={entry['version']}",
                    key=key,
                    version=entry["version"],
                    at=None,
                    **where,
                )


def hot(rng):
    """Small versions of two keys that several clients share, mostly through one gateway."""
    while True:
        key, how = f"hot{rng.randrange(2)}", rng.random()
        where = {"only": rng.choice(list(suspects) * 3 + A.nodes), "timeout": 2} if rng.random() < 0.7 else {}
        if how < 0.25:
            put(A, "hot", key, rng.randbytes(40), ["--replace"] * (rng.random() < 0.4), **where)
        elif how < 0.28:
            rm(A, "hot", key, **where)
        elif how < 0.35 and (have := list(known.get(("hot", key), {}))):
            rm(A, "hot", key, rng.choice(have[-2:]), **where)
        elif how < 0.55:
            ls(A, "hot", rng.choice([key, ""]), **where)
        elif how < 0.65:
            read(A, "hot", key, at=int(time.time() * 500) / 500 - rng.choice([0, 1]) + 0.0011, **where)
        else:
            read(A, "hot", key, **where)
        yield 0.2


def fresh(rng):
    """Lists a key at once, under a prefix that no other has."""
    while True:
        key = f"new{next(serial)}/key"

        def where():
            return {"only": rng.choice(list(suspects) * 3 + A.nodes), "timeout": 3} if rng.random() < 0.5 else {}

        for _ in range(2):
            put(A, "hot", key, rng.randbytes(40))
            ls(A, "hot", key[:-3], **where())
            yield rng.choice([0, 3])
            ls(A, "hot", key[:-3], **where())
            rm(A, "hot", key)
            yield rng.choice([0, 3])


def mounted(rng, domain, prefix):
    top, _held = f"{TOP}/ram/mount-{prefix[:-1]}", []
    os.mkdir(top)
    shutil.copy(A.config(domain), f"{top}.toml")
    with open(f"{OUT}/logs/mount-{prefix[:-1]}.log", "ab") as log:
        process = subprocess.Popen(
            [
                BIN,
                f"--config={top}.toml",
                "--timeout=60s",
                "--threads=2",
                *[f"--secret={SECRET}"] * ("sealed" in prefix),
                "mount",
                top,
                prefix,
            ],
            stderr=log,
        )
    while not os.path.ismount(top):
        assert process.poll() is None, "cannot mount"
        yield 0.2

    def attempt(op, work, **entry):
        start = time.time()
        try:
            entry |= work() | {"exit": 0, "stderr": ""}
        except OSError as error:
            entry |= {"exit": 3 if error.errno == 2 else 1, "stderr": str(error)}
        # The kernel may believe for a second what it was told. It is told no later than when the lookup returns.
        note(
            op=op,
            grid="a",
            domain=domain,
            only=None,
            mount=True,
            began=start,
            start=min([start - 1.1] + [s for s, e in recent if e > start - 1.1]),
            **entry,
        )
        recent.append((start, time.time()))
        del recent[:-10]

    recent = []
    while True:
        yield 1
        if process.poll() is not None:
            return note(op="ended", name="mount", exit=process.returncode)
        if not (
            names := [
                (key, list(versions))
                for (d, key), versions in known.copy().items()
                if d == domain and key.startswith(prefix) and versions and "2027" not in key
            ]
        ):
            continue
        key, versions = rng.choice(names)
        version = rng.choice([None, rng.choice(versions[-4:])])
        path = f"{top}/{key}/{version or 'latest'}"
        if rng.random() < 0.25:
            attempt(
                "ls",
                lambda: {"rows": [{"key": key, "version": int(n)} for n in os.listdir(f"{top}/{key}") if n.isdigit()]},
                prefix=key,
                key=key,
            )
        elif "dir" in key:

            def walk():
                opened = os.open(path, os.O_RDONLY)
                try:
                    return {"hash": tree_hash(manifest(f"/proc/self/fd/{opened}/."))}
                finally:
                    os.close(opened)

            attempt("restore", walk, key=key, version=version, at=None)
        elif rng.random() < 0.3:

            def slowly():
                with open(path, "rb", buffering=0) as file:
                    head = file.read(100000)
                    time.sleep(rng.uniform(0, 6))
                    return {"hash": digest(head + file.readall()), "held": True}

            attempt("get", slowly, key=key, version=version, at=None)
        else:
            attempt("get", lambda: {"hash": digest(open(path, "rb").read())}, key=key, version=version, at=None)


def copier(rng, domain, *flags):
    while True:
        copies = sync(A, B, domain, *flags, harm=mistreat(rng, 0.2))
        for row in rng.sample(copies, min(2, len(copies))):
            read_listed(B, domain, row)
        if not flags and domain != "policy":
            for row in copies:
                if sum(
                    r["key"].split("/2027")[0] == row["key"].split("/2027")[0] and r["time"] > row["time"] for r in copies
                ) >= rng.choice([0] + [2] * 9):
                    rm(B, domain, row["key"], row["version"], id=row["id"])
        yield 5


def both(rng):
    """One client backs up to either grid, with one cache, and each grid is copied to the other."""
    data = {key: material(rng, 5 * MIB) for key in ("plain", "sealed")}
    while True:
        here, there = rng.sample([A, B], 2)
        for _ in range(rng.randint(1, 3)):
            key = rng.choice(list(data))
            data[key] = edit(rng, data[key], 5 * MIB)
            put(here, "both", key, data[key], cache="cache-both", harm=mistreat(rng, 0.05))
            known.pop(("both", key), None)
        copies = sync(here, there, "both") if rng.random() < 0.7 else []
        for row in rng.sample(copies, min(2, len(copies))):
            read_listed(there, "both", row)
        if copies:
            read(there, "both", key, among=[r for r in copies if r["key"] == key])
        for row in sorted(copies, key=lambda row: row["time"])[:-6]:
            for grid in (A, B):
                for each in ls(grid, "both")["rows"]:
                    if each["id"] == row["id"]:
                        rm(grid, "both", each["key"], each["version"], id=each["id"])
        yield 3


def capped(rng):
    """Writes until it is refused, reads and deletes all, and collects."""
    while True:
        entry = put(A, "capped", f"c{next(serial)}", rng.randbytes(2 * MIB))
        if entry["exit"] == 77:
            call(A, "capped", "usage", "domain", "list", "--json", token="admin", after=rows)
            while (listing := ls(A, "capped"))["exit"] or listing["rows"]:
                for row in listing["rows"]:
                    read_listed(A, "capped", row)
                    rm(A, "capped", row["key"], row["version"])
                yield 0
            if call(A, None, "gc", "gc", timeout=120)["exit"] == 0:
                note(op="emptied")
        yield 1.5


def eraser(rng):
    """Overwrites some bytes, gets rid of them as docs/deltas.md says, and looks for them on the disks."""
    data, top = bytearray(rng.randbytes(6 * MIB)), f"{TOP}/trees/erased"
    os.makedirs(top)

    def back_up(key, *flags):
        with open(f"{top}/file", "wb") as file:
            file.write(data)
        if key == "dir":
            return store(A, "erased", key, "backup", [top], flags, hash=tree_hash(found := manifest(top)), manifest=found)
        return put(A, "erased", key, bytes(data), flags)

    while True:
        key, start, places = rng.choice(["dir", "db"]), time.time(), rng.sample(range(0, len(data), 32), 60)
        back_up(key)
        yield 10
        secrets = [bytes(data[at : at + 32]) for at in places if 10 not in data[at : at + 32]]
        with open(f"{TOP}/overwritten", "wb") as file:
            file.write(b"\n".join(secrets))

        def look():
            return sh(f"LC_ALL=C grep -rlaFs -f {TOP}/overwritten {A.folder}/*/disk || true").replace(A.folder, "").split()

        for at in places:
            data[at : at + 32] = rng.randbytes(32)
        before, _, last = look(), back_up(key), back_up(key, rng.choice(["--whole", "--replace", "--read-all"]))
        if (
            last["exit"] == 0
            and call(A, "erased", "expire", "expire", key, "--keep-last=1", "--json", prefix=key, last=1, within=0, after=rows)[
                "exit"
            ]
            == 0
        ):
            if rm(A, "erased", {"dir": "db", "db": "dir"}[key])["exit"] in (0, 3):
                call(
                    A,
                    None,
                    "gc",
                    "gc",
                    "--erase",
                    timeout=120,
                    since=start,
                    before=len(before),
                    after=lambda code, out: {"left": look(), "said": out.decode()},
                )


def revoker(rng):
    while True:
        name = f"t{next(serial)}"

        def keep(code, out):
            return A.tokens.update({name: out.decode()}) or {}

        if call(A, None, "admin", "token", "create", name, "--role=write", "--domain=hot", after=keep)["exit"] == 0:
            call(A, None, "new-token", "ls", token=name)
            if call(A, None, "admin", "token", "revoke", name)["exit"] == 0:
                for node in list(suspects) + [rng.choice(A.nodes)]:
                    call(A, None, "revoked", *rng.choice([["ls"], ["get", "hot0"]]), token=name, only=node, timeout=2)
        yield 5


def settings(rng):
    """Changes one setting after another, and sees at once whether each holds."""
    while True:
        rule, count = rng.choice(["last", "daily", "monthly"]), 1000 + next(serial)
        call(A, "ruled", "rule", "domain", "set", "ruled", f"--keep-{rule}={count}", token="admin", rule=rule, count=count)
        if rng.random() < 0.3:
            for on, off in [rng.choice([("--lock-for=3s", "--lock-for=none"), ("--require-secret", "--require-secret=false")])]:
                if call(A, None, "admin", "domain", "set", "ruled", on)["exit"] == 0:
                    call(A, "ruled", "ruled-put", "put", "key", "--json", "--", "echo", count, setting=on, after=rows)
                while call(A, None, "admin", "domain", "set", "ruled", off)["exit"]:
                    yield 1
            yield 3


def collector(rng):
    while True:
        yield 15
        grid = rng.choice([A, A, B])
        done = call(grid, None, "gc", "gc", *rng.choice([[], [], ["--audit"], ["--erase"]]), timeout=120)
        if grid is A and (done["exit"] == 0 or "all else is erased" in done["stderr"]):
            ls(A, "policy", collected=done["start"])
        if rng.random() < 0.3:
            call(
                A,
                None,
                "admin",
                "domain",
                "set",
                rng.choice(["main", "mirror"]),
                rng.choice(["--parity=3", "--parity=4", "--placement=exact", "--placement=grouped"]),
            )


def watcher(rng):
    while True:
        status(A, only=rng.choice(list(suspects) * 4 + A.nodes))
        for grid in (A, B):
            for name, code in grid.ended().items():
                note(op="ended", name=name, exit=code)
        yield 0.5
