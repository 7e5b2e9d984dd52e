"""Sources that change night after night, each made from a seed.

A series yields once a night, with one file or folder for each of its clients. It then changes those in place.
"""

import gzip
import os
import random
import shutil
from collections.abc import Callable, Iterator
from functools import partial
from itertools import accumulate, count
from pathlib import Path
from typing import Any

from .machine import run

Nights = Iterator[list[Path]]
SCALE = 5
ROWS = SCALE * 100_000
# How pgbench picks an account, and for how many rows there is one transaction a night.
DATABASES = {
    "uniform": (f"random(1, {ROWS})", 1400),
    "skewed": (f"{ROWS + 1} - random_exponential(1, {ROWS}, 40)", 500),
    "heavy": (f"random(1, {ROWS})", 50),
}
TRANSACTION = r"""\set aid {account}
\set amount random(-5000, 5000)
begin;
update pgbench_accounts set abalance = abalance + :amount where aid = :aid;
insert into pgbench_history (tid, bid, aid, delta, mtime) values (1, 1, :aid, :amount, now());
end;
"""
CLONES = 6


class Author(random.Random):
    """Writes text that compresses about as prose does."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.words = ["".join(self.choices("etaoinshrdlucmfw", k=self.randint(2, 10))) for _ in range(5000)]
        self.weights = list(accumulate(1 / rank for rank in range(1, len(self.words) + 1)))

    def text(self, log_of_words: float) -> str:
        length = min(int(self.lognormvariate(log_of_words, 1.2)), 100_000)
        return " ".join(self.choices(self.words, cum_weights=self.weights, k=length))

    def edit(self, text: str) -> str:
        at = self.randrange(len(text) + 1)
        return text[:at] + self.text(3) + text[at + self.randrange(200) :]

    def log(self, file: Path, lines: int) -> None:
        with open(file, "a") as log:
            for line in range(lines):
                print(f"{line} 10.0.{self.randrange(999)} GET /{self.choice(self.words)} {self.randrange(9999)}", file=log)


def database(kind: str, form: str, work: Path, seed: int) -> Nights:
    """PostgreSQL's folder without its log as a `tar`, or its `dump`."""
    programs, folder, source = run("pg_config", "--bindir").strip(), work / "postgres", work / form
    folder.mkdir()
    settings = {"PGDATA": f"{folder}/data", "PGHOST": str(folder), "PGDATABASE": "postgres", "PGUSER": "bench"}
    how: dict[str, Any] = {"cwd": folder, "env": os.environ | settings}
    # The server refuses to run as root.
    owner = {"user": "nobody"} if os.geteuid() == 0 else {}
    if owner:
        shutil.chown(folder, "nobody")

    def postgres(program: str, *words: object, **more: str) -> None:
        run(f"{programs}/{program}", *words, **how, **more)

    account, rows_for_one = DATABASES[kind]
    (folder / "transaction").write_text(TRANSACTION.format(account=account))
    postgres("initdb", "--data-checksums", "-U", "bench", **owner)
    for night in count():
        flags = f"-k {folder} -h '' -c fsync=off -c autovacuum=off -c max_wal_size=64MB"
        postgres("pg_ctl", "start", "-l", "log", "-o", flags, **owner)
        try:
            if night == 0:
                postgres("pgbench", "-i", "-I", "dtg", "-s", SCALE)
                # pgbench's blank filler would compress thirtyfold.
                fill = f"update pgbench_accounts set filler = md5('{seed}/' || aid) || ' customer ' || aid % 65521"
                postgres("psql", "-X", "-c", fill, "-c", "vacuum full pgbench_accounts")
                postgres("pgbench", "-i", "-I", "vp", "-s", SCALE)
            else:
                postgres("pgbench", "-nf", "transaction", "-t", ROWS // rows_for_one, f"--random-seed={seed}{night:03}")
            if form == "dump":
                postgres("pg_dump", "-f", source)
        finally:
            postgres("pg_ctl", "stop", **owner)
        if form == "tar":
            run("tar", "-C", folder / "data", "--sort=name", "--exclude=pg_wal", "-cf", source, ".")
        yield [source]


def files_tar(work: Path, seed: int) -> Nights:
    """A tar of 10,000 small files, of which 1.7% come, go or change each night."""
    author, folder = Author(seed), work / "files"
    folder.mkdir()
    for night in count():
        old = author.sample(sorted(folder.iterdir()), 130 if night else 0)
        for file in old[:40]:
            file.unlink()
        for file in old[40:]:
            file.write_text(author.edit(file.read_text()))
        for _ in range(40 if night else 10_000):
            (folder / author.randbytes(6).hex()).write_text(author.text(6))
        run("tar", "-C", folder, "--sort=name", "-cf", work / "tar", ".")
        yield [work / "tar"]


def mail(work: Path, seed: int) -> Nights:
    """Twenty Maildirs with 5,000 messages. Each night 100 arrive, the last 100 are read, and 40 are deleted."""
    author, folder = Author(seed), work / "mail"
    for night in count():
        for message in folder.glob("*/new/*"):
            os.renames(message, message.parent.parent / f"cur/{message.name}:2,S")
        for message in author.sample(sorted(folder.glob("*/cur/*")), 40 if night else 0):
            message.unlink()
        for number in range(100 if night else 5000):
            message = folder / f"user-{author.randrange(20)}/new/{night:03}.{number:04}.host"
            message.parent.mkdir(parents=True, exist_ok=True)
            message.write_text(f"Message-ID: <{author.randbytes(16).hex()}>\n\n{author.text(6.5)}")
        yield [folder]


def logs(work: Path, seed: int) -> Nights:
    """A folder of 28 logs that grow. Each is rotated and compressed once a week."""
    author, folder = Author(seed), work / "logs"
    folder.mkdir()
    lines = [int(author.lognormvariate(7.5, 1)) for _ in range(28)]
    for day in count():
        for number, daily in enumerate(lines):
            log = folder / f"{number}.log"
            if log.exists() and (day + number) % 7 == 0:
                (folder / f"{number}.log-{day:03}.gz").write_bytes(gzip.compress(log.read_bytes(), 6, mtime=0))
                log.unlink()
            author.log(log, daily)
        if day >= 7:
            yield [folder]


def images(machines: int, work: Path, seed: int) -> Nights:
    """Clones of an ext4 image. Each night all gain the same files and the same edits of a list, and a log of their own."""
    author, folder = Author(seed), work / "files"
    disks = [work / f"image-{machine}" for machine in range(machines)]
    folder.mkdir()
    run("/usr/sbin/mke2fs", "-q", "-t", "ext4", "-b", 4096, disks[0], "96M")
    packages = "".join(author.text(6) for _ in range(100))
    for night in count():
        steps = [f"mkdir night-{night}"]
        for number in range(30 if night else 600):
            (folder / str(number)).write_text(author.text(7.5))
            steps.append(f"write {number} night-{night}/{number}")
        packages = author.edit(author.edit(packages))
        (folder / "packages").write_text(packages)
        for machine, disk in enumerate(disks if night else disks[:1]):
            author.log(folder / f"log-{machine}", 9000)
            script = [*steps, "rm packages", "write packages packages", "rm log", f"write log-{machine} log"]
            run("/usr/sbin/debugfs", "-w", "-f", "-", disk, input="\n".join(script), cwd=folder)
        for disk in [] if night else disks[1:]:
            run("cp", disks[0], disk)
        yield disks


# Changes are scattered through these, which is what deltas are for.
SCATTERED: dict[str, Callable[[Path, int], Nights]] = {
    f"{kind}-{form}": partial(database, kind, form) for kind in DATABASES for form in ("tar", "dump")
} | {"files-tar": files_tar}
SERIES = SCATTERED | {"mail": mail, "logs": logs, "image": partial(images, 1), "clones": partial(images, CLONES)}
