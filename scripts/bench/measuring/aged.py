"""Sources that change a little each night. Each is a generator, which yields once it is ready for the next backup."""

import os
import random
import shutil
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

from .machine import MIB, files_under, run

PAGE = 4096


def database(folder: Path) -> Iterator[None]:
    """PostgreSQL's files, with a transaction for 1 row in 200."""
    programs, home = run("pg_config", "--bindir").strip(), folder.with_name("postgres")
    for own in folder, home:
        own.mkdir(mode=0o700)
        shutil.chown(own, "nobody")
    env = os.environ | {"PGDATA": str(folder), "PGHOST": str(home), "PGDATABASE": "postgres", "PGUSER": "bench"}

    def pg(program: str, *words: object) -> None:
        run(f"{programs}/{program}", *words, env=env, cwd=home, user="nobody")

    settings = f"-k {home} -h '' -c fsync=off -c autovacuum=off -c max_wal_size=64MB"
    pg("initdb", "--data-checksums", "-U", "bench", "--no-sync", "-X", home / "wal")
    pg("pg_ctl", "start", "-l", "log", "-o", settings)
    pg("pgbench", "-i", "-I", "dtg", "-s", 8)
    pg("psql", "-X", "-c", "update pgbench_accounts set filler = md5('' || aid) || ' customer ' || aid % 65521")
    pg("psql", "-X", "-c", "vacuum full pgbench_accounts")
    pg("pgbench", "-i", "-I", "vp", "-s", 8)
    for night in range(1, 1 << 30):
        pg("pg_ctl", "stop")
        yield
        pg("pg_ctl", "start", "-l", "log", "-o", settings)
        pg("pgbench", "-nN", "-t", 4000, f"--random-seed={night}")


def small_files(folder: Path, least: int = 500, total: float = 140e6, edited: float = 0.015) -> Iterator[None]:
    """Files from /usr, of which some are edited, come or go."""
    dice, size, own = random.Random(1), 0, list[Path]()
    found = (it for top in ("/usr/include", "/usr/share", "/usr/lib") for it in sorted(files_under(top)))
    pool = [it for it in found if it.is_file() and not it.is_symlink() and least < it.stat().st_size < 60_000]
    dice.shuffle(pool)

    def add() -> int:
        original = pool.pop()
        own.append(folder / original.relative_to("/usr"))
        own[-1].parent.mkdir(parents=True, exist_ok=True)
        return own[-1].write_bytes(original.read_bytes())

    while size < total and len(pool) > len(own) // 10:
        size += add()
    while True:
        yield
        for _ in range(len(own) // 400):
            own.pop(dice.randrange(len(own))).unlink()
            add()
        for file in dice.sample(own, int(len(own) * edited)):
            old = file.read_bytes()
            at, new = dice.randrange(len(old)), dice.choice(own).read_bytes()[-dice.randrange(20, 500) :]
            file.write_bytes(old[:at] + new + old[at + dice.randrange(200) :])


def documents(folder: Path) -> Iterator[None]:
    return small_files(folder, 6000, 100e6, 0.06)


def archive(file: Path) -> Iterator[None]:
    folder = file.with_name("unpacked")
    for _ in small_files(folder):
        run("tar", "-C", folder, "--sort=name", "-cf", file, ".")
        yield


def image(file: Path, size: int = 192 * MIB) -> Iterator[None]:
    """Programs and libraries, of which 1% of the pages are overwritten. Where they run out, they come again with other bytes."""

    def pages() -> Iterator[bytes]:
        for turn in range(256):
            other = bytes(byte ^ turn for byte in range(256))
            words = ["tar", "-c", "--sort=name", "/usr/bin", "/usr/lib"]
            with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as tar:
                while tar.stdout and len(page := tar.stdout.read(PAGE)) == PAGE:
                    yield page.translate(other)

    dice, fresh, count = random.Random(2), pages(), size // PAGE
    with file.open("wb") as disk:
        disk.writelines(next(fresh) for _ in range(count))
        while True:
            disk.flush()
            yield
            for number in dice.sample(range(count), count // 100):
                os.pwrite(disk.fileno(), next(fresh), number * PAGE)


SOURCES: dict[str, Callable[[Path], Iterator[None]]] = {
    "pg": database,
    "files": small_files,
    "tar": archive,
    "docs": documents,
    "image": image,
    "large": lambda file: image(file, 4096 * MIB),
}
