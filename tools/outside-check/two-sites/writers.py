# Closures in loops are called before the loop goes on.
# ruff: noqa: B023
"""The clients that back up. Each is a generator, which yields how long to pause."""

import contextlib
import datetime
import os
import random
import shutil
import time

from calls import (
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
    stopping,
    store,
    sync,
    tree_hash,
)
from grids import BIN, serial, sh
from sites import MIB, TOP, A, B


def material(rng, size):
    return rng.randbytes(size) if rng.random() < 0.3 else rng.randbytes(size // 2 + 1).hex().encode()[:size]


def edit(rng, data, size):
    """A night's changes: mostly a few bytes in many pages, which makes deltas."""
    data = bytearray(data)
    for _ in range(rng.choice([0, 1, 10, 60, 200])):
        at, length = rng.randrange(len(data)), rng.choice([1, 8, 100, 900])
        data[at : at + length] = material(rng, length)
    for _ in range(rng.choice([0, 0, 1, 4])):
        at, other, length = rng.randrange(len(data)), rng.randrange(len(data)), rng.choice([7, 5000, 70000, 300000])
        how = rng.randrange(5)
        if how == 0 and len(data) < size * 1.3:
            data[at:at] = material(rng, length)
        if how == 1 and len(data) > size * 0.8 + length:
            del data[at : at + length]
        if how == 2:
            data[at : at + length] = data[other : other + length] or b"x"
        if how == 3:
            data[at : at + length] = bytes(length)
        if how == 4:
            data[at : at + length] = material(rng, length)
    return bytes(data)


def thin(rng, domain, key, most):
    """Deletes versions in one of several ways, the newest too."""
    have = [row["version"] for row in ls(A, domain, key)["rows"] if row["key"] == key]
    known[domain, key] = {v: e for v, e in known.get((domain, key), {}).items() if v in have or rng.random() < 0.3}
    if have and rng.random() < 0.08:
        call(
            A,
            domain,
            "lock",
            "lock",
            key,
            f"--version={(version := rng.choice(have))}",
            "--for=40s",
            key=key,
            version=version,
            seconds=40,
        )
    how = rng.random()
    if have and how < 0.08:
        rm(A, domain, key, have[-1])
    elif how < 0.11:
        rm(A, domain, key)
    elif len(have) > most and how < 0.6:
        rm(A, domain, key, rng.choice(have))
    elif len(have) > most:
        last, within = rng.randint(1, most), rng.choice([0, 0, 15])
        call(
            A,
            domain,
            "expire",
            "expire",
            key,
            f"--keep-last={last}",
            *[f"--keep-within={within}s"] * bool(within),
            "--json",
            prefix=key,
            last=last,
            within=within,
            after=rows,
        )


def flags_of(rng):
    return rng.choices([[], ["--whole"], ["--replace"], ["--read-all"], ["--lock-for=20s"]], [30, 1, 1, 1, 2])[0]


def nights(rng, domain, name, dated=False, thins=True, token=None, twin=None):
    size = rng.choice([5, 6, 9]) * MIB
    past = [b"".join(material(random.Random(f"{twin or name}{n}"), MIB) for n in range(size // MIB))]
    for night in range(10**6):
        data = rng.choice(past) if rng.random() < 0.12 else edit(rng, past[-1], size)
        if twin and rng.random() < 0.15 and twins.get(twin):
            data = twins[twin]
        past, twins[twin] = past[-6:] + [data], data
        key = f"{name}/{datetime.date(2027, 1, 1) + datetime.timedelta(night)}" if dated else name
        entry = put(
            A,
            domain,
            key,
            data,
            flags_of(rng) if thins else [],
            stall=rng.choice([0] * 14 + [5, 25]),
            harm=mistreat(rng),
            token=token,
            cache=f"cache-{domain}",
        )
        if entry["exit"] == 0 and rng.random() < 0.4:
            first = rng.randrange(len(data))
            last = min(len(data) - 1, first + rng.choice([0, 5000, MIB]))
            call(
                A,
                domain,
                "get",
                "get",
                key,
                f"--version={entry['version']}",
                f"--range={first}-{last}",
                key=key,
                version=entry["version"],
                at=None,
                expected=digest(data[first : last + 1]),
                after=lambda code, out: {} if code else {"hash": digest(out)},
            )
        if thins and dated:
            call(
                A,
                domain,
                "expire",
                "expire",
                name,
                "--keep-last=3",
                "--together",
                "--json",
                prefix=name + "/",
                last=3,
                within=0,
                after=rows,
            )
        elif thins:
            thin(rng, domain, key, rng.choice([1, 3, 5]))
        yield 8 if token else rng.choice([2, 2, 2, 2, 20])


twins = {}


def directory(rng, domain, key):
    top = f"{TOP}/trees/{domain}-{key.replace('/', '-')}"
    os.makedirs(top)

    def write(path, data):
        with open(path, "wb") as file:
            file.write(data)

    def name():
        return rng.choice(["a", "a.b", "a-", "a b", "b", "é", "z"]) + rng.choice(["", str(rng.randrange(40))])

    write(f"{top}/db", material(rng, 5 * MIB))
    for night in range(10**6):
        for _ in range(rng.choice([0, 2, 8, 20]) if night else 120):
            folders, files = [], []
            for folder, _, names in os.walk(top):
                folders.append(folder)
                files += [f"{folder}/{n}" for n in names if not os.path.islink(f"{folder}/{n}") and n != "db"]
            new, how = f"{rng.choice(folders)}/{name()}", rng.randrange(14) if files else 0
            file = files and rng.choice(files)
            if os.path.lexists(new):
                continue
            with contextlib.suppress(OSError):
                if how < 3 and len(files) < 80:
                    write(new, material(rng, rng.choice([0, 10, 3000, 30000, 65536, 200000])))
                if how == 3 and len(folders) < 15:
                    os.mkdir(new)
                if how == 4:
                    os.remove(file)
                if how == 5:
                    os.rename(rng.choice([file, rng.choice(folders[1:] or [file])]), new)
                if how == 6:
                    os.chmod(file, rng.choice([0o600, 0o644, 0o755]))
                if how == 7 and len(files) < 80:
                    os.link(file, new)
                if how == 8 and rng.random() < 0.3:
                    os.remove(file), os.symlink("nowhere" + name(), file)
                if how == 9 and rng.random() < 0.2 and folders[1:]:
                    shutil.rmtree(gone := rng.choice(folders[1:])), write(gone, b"was a folder")
                if how == 10:
                    os.truncate(file, rng.choice([5, 70000, 400000]))
                if how >= 11 and (about := os.stat(file)).st_size:
                    with open(file, "r+b") as opened:
                        opened.seek(rng.randrange(about.st_size))
                        opened.write(rng.randbytes(1))
                    if how == 11:
                        os.utime(file, ns=(about.st_atime_ns, about.st_mtime_ns))
        if rng.random() < 0.7:
            write(f"{top}/db", edit(rng, open(f"{top}/db", "rb").read(), 5 * MIB))
        found = manifest(top)
        store(
            A,
            domain,
            key,
            "backup",
            [top],
            flags_of(rng),
            hash=tree_hash(found),
            manifest=found,
            harm=mistreat(rng),
            cache=f"cache-{domain}",
        )
        if len(have := list(known.get((domain, key), {}))) > 1:
            pair = rng.sample(have[-5:], 2)
            call(A, domain, "diff", "diff", key, *pair, "--json", key=key, pair=pair, after=rows)
            path = rng.choice([p for p, about in found.items() if about[0] == "f"])
            call(A, domain, "files", "files", key, path, "--versions", "--json", key=key, path=path, after=rows)
            call(
                A,
                domain,
                "restore",
                "restore",
                key,
                "-",
                path,
                f"--version={have[-1]}",
                key=key,
                version=have[-1],
                at=None,
                path=path,
                after=lambda code, out: {} if code else {"hash": digest(out)},
            )
        thin(rng, domain, key, 4)
        yield 3


def large(rng):
    """Backups that are killed after 64 MiB, and go on with data that has changed meanwhile."""

    def kill_late(process):
        while process.poll() is None and not stopping.is_set():
            if call(A, "large", "unfinished", "ls", key, "--unfinished", "--json", after=rows)["rows"]:
                time.sleep(rng.uniform(0, 1))
                break
            time.sleep(0.5)
        process.kill()
        return "killed"

    top = f"{TOP}/trees/large"
    os.makedirs(top)
    while True:
        key, parts, stale = (
            rng.choice(["plain-db", "sealed-db", "plain-dir", "sealed-dir"]),
            [rng.randbytes(rng.choice([9000, MIB, 7 * MIB])) for _ in range(42)],
            range(42),
        )
        for turn in range(4):
            how = {"harm": kill_late, "flags": ["--limit=12MiB"]} if turn < rng.choice([1, 2]) else {"flags": flags_of(rng)}
            if "dir" in key:
                for n in stale:
                    with open(f"{top}/{n:02}", "wb") as file:
                        file.write(parts[n])
                entry = store(
                    A, "large", key, "backup", [top], hash=tree_hash(found := manifest(top)), manifest=found, turn=turn, **how
                )
            else:
                entry = put(A, "large", key, b"".join(parts), turn=turn, **how)
            known.pop(("large", key), None)
            if entry["exit"] == 0:
                read(A, "large", key, entry["version"])
                call(A, "large", "unfinished", "ls", key, "--unfinished", "--json", after=rows, freed=True)
            for n in (stale := rng.sample(range(42), rng.choice([0, 3, 15]))):
                parts[n] = edit(rng, parts[n], len(parts[n]))
            yield rng.choice([0, 0, 1, 20])
        for row in sync(A, B, "large", harm=mistreat(rng, 0.3)):
            read_listed(B, "large", row)
            rm(B, "large", row["key"], row["version"], id=row["id"])
        for row in ls(A, "large")["rows"][: rng.choice([-1, None])]:
            read(A, "large", row["key"], row["version"])
            rm(A, "large", row["key"], row["version"])


def s3(rng, pages=False):
    """Counts up by conditional writes, through two endpoints. Each count must be written once."""
    import boto3
    import botocore

    keys = dict(line.split("=", 1) for line in sh(f"{BIN} s3 env --config {A.config()}").split())
    settings = botocore.config.Config(retries={"total_max_attempts": 1}, read_timeout=30, connect_timeout=3)
    session = boto3.Session(keys["AWS_ACCESS_KEY_ID"], keys["AWS_SECRET_ACCESS_KEY"], region_name="us-east-1")
    endpoints = [session.client("s3", endpoint_url=f"http://{A.address[name]}:7413", config=settings) for name in ("s1", "s2")]
    for endpoint in endpoints:
        endpoint.meta.events.register("before-call.s3.PutObject", lambda params, **_: params["headers"].update(condition))

    def ask(op, request, **entry):
        start = time.time()
        try:
            reply = request(rng.choice(endpoints))
            entry |= {
                "http": 200,
                "etag": reply.get("ETag"),
                "body": reply["Body"].read().decode() if "Body" in reply else entry.get("body"),
                "etags": [each["ETag"] for each in reply.get("Contents", [])],
            }
        except botocore.exceptions.ClientError as error:
            entry |= {"http": error.response["ResponseMetadata"]["HTTPStatusCode"], "stderr": str(error)}
        except Exception as error:
            entry |= {"http": 0, "stderr": repr(error)}
        return note(op=op, start=start, **entry)

    while ask("s3-bucket", lambda it: it.create_bucket(Bucket="bucket"))["http"] not in (200, 409):
        yield 1
    while pages:  # These never change, so each listing must have them all.
        names = [f"many/{n:04}" for n in range(2300)]
        for name in names:
            condition = {}
            while ask("s3-fill", lambda it: it.put_object(Bucket="bucket", Key=name, Body="x"))["http"] != 200:
                yield 0.2
        while True:

            def same(code, out):
                return {"complete": [row["key"] for row in rows(code, out)["rows"]] == [f"bucket/{name}" for name in names]}

            call(A, None, "pages", "ls", "bucket/many/", "--json", after=same)
            yield 1
    while True:
        found = ask("s3-get", lambda it: it.get_object(Bucket="bucket", Key="count"))
        if found["http"] in (200, 404):
            count, condition = (
                (int(found["body"].split()[0]) + 1, {"If-Match": found["etag"]})
                if found["http"] == 200
                else (0, {"If-None-Match": "*"})
            )
            body = f"{count} {next(serial)}"
            ask("s3-put", lambda it: it.put_object(Bucket="bucket", Key="count", Body=body), count=count, body=body)
        if rng.random() < 0.3:
            ask("s3-list", lambda it: it.list_objects_v2(Bucket="bucket", Prefix="count"))
        yield 0.1
