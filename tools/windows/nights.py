"""The checks of scripts/check/windows, which sets wine up for them.

Usage: nights.py FOLDER [CHECK...]
"""

import contextlib
import ctypes
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

WORK = Path(sys.argv[1])
GRID, CONFIG, SECRET = WORK / "grid", WORK / "client.toml", WORK / "secret"
LINUX, WINDOWS = [os.environ["GRIDVAULT_BIN"]], ["wine", os.environ["GRIDVAULT_EXE"]]
MIB = 1 << 20
Word = str | Path
Outcome = subprocess.CompletedProcess[bytes]
CHECKS: dict[str, Callable[[Path], None]] = {}
dice = random.Random(1)


def check(function: Callable[[Path], None]) -> Callable[[Path], None]:
    CHECKS[function.__name__] = function
    return function


def dos(word: Word) -> str:
    return "Z:" + str(word).replace("/", "\\") if isinstance(word, Path) else word


def line(system: list[str], *words: Word) -> list[str]:
    return [*system, *map(dos if system is WINDOWS else str, ["--config", CONFIG, *words])]


def run(system: list[str], *words: Word, code: int = 0, stdin: bytes = b"") -> Outcome:
    outcome = subprocess.run(line(system, *words), input=stdin, capture_output=True, timeout=900)
    assert outcome.returncode == code, f"{words} exited {outcome.returncode}: {outcome.stderr.decode(errors='replace')}"
    return outcome


def summary(system: list[str], *words: Word, code: int = 0) -> Any:
    return json.loads(run(system, *words, "--json", code=code).stdout)


def local(*words: str) -> str:
    return subprocess.run([*LINUX, "local", "--dir", GRID, *words], check=True, capture_output=True, text=True).stdout


def write(path: Path, content: bytes) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    return path


def tree(top: Path) -> dict[str, tuple[bytes, int, str] | None]:
    """For each file its content, its time to the 100 ns that Windows has, and its first name."""
    found: dict[str, tuple[bytes, int, str] | None] = {}
    firsts: dict[int, str] = {}
    for path in sorted(top.rglob("*")):
        name, about = str(path.relative_to(top)), path.lstat()
        is_file = path.is_file() and not path.is_symlink()
        found[name] = (path.read_bytes(), about.st_mtime_ns // 100, firsts.setdefault(about.st_ino, name)) if is_file else None
    return found


def assert_same(one: Path, other: Path) -> None:
    first, second = tree(one), tree(other)
    differing = [name for name in first.keys() | second.keys() if first.get(name, 0) != second.get(name, 0)]
    assert not differing, f"{other} differs in {sorted(differing)[:9]}"


def grow(top: Path) -> list[Path]:
    folders = [top, top / "Ünï 😀", top / "a" / "b", top.joinpath(*["a long name of a folder"] * 20)]
    sizes = [0, 1, 700, 9000, 65535, 65536, 300_000]
    files = [write(dice.choice(folders) / f"file {number}.dat", dice.randbytes(dice.choice(sizes))) for number in range(200)]
    files.append(write(top / "large", dice.randbytes(20 * MIB)))
    write(top / "read-only", b"kept").chmod(0o444)
    os.link(write(top / "linked", b"one file"), top / "a" / "linked too")
    (top / "empty").mkdir()
    return files


@contextlib.contextmanager
def reads_under(top: Path) -> Iterator[set[bytes]]:
    """Collects the names of the files whose data any program reads, as the kernel tells."""
    libc, names, (in_access, in_isdir) = ctypes.CDLL(None), set[bytes](), (1, 0x40000000)
    events = libc.inotify_init1(os.O_NONBLOCK)
    for folder in [top, *filter(Path.is_dir, top.rglob("*"))]:
        assert libc.inotify_add_watch(events, bytes(folder), in_access) >= 0
    yield names
    with contextlib.suppress(BlockingIOError):
        while rest := os.read(events, MIB):
            while rest:
                mask, length = (int.from_bytes(rest[at : at + 4], sys.byteorder) for at in (4, 12))
                names.update([] if mask & in_isdir else [rest[16 : 16 + length].rstrip(b"\0")])
                rest = rest[16 + length :]
    os.close(events)


@contextlib.contextmanager
def meddling(how: str, path: Path) -> Iterator[None]:
    with subprocess.Popen(["wine", "meddle", how, dos(path)], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as meddler:
        assert meddler.stdout and meddler.stdout.readline().strip() == b"open"
        yield


def shown(path: Path) -> str:
    return subprocess.run(["wine", "meddle", "show", dos(path)], check=True, capture_output=True, text=True).stdout


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline, "it has not come about"
        time.sleep(0.05)


def nights(folder: Path, *sealing: Word) -> None:
    source, image, key = folder / "source", folder / "image", folder.name
    files, data = grow(source), bytearray(dice.randbytes(48 * MIB))
    for night in range(1, 5):
        if night > 2:
            changed = dice.sample(files[:-1], 10)
            for path in changed:
                # The same size and time, so that only the time of change tells.
                before = path.stat()
                os.utime(write(path, dice.randbytes(before.st_size)), ns=(before.st_atime_ns, before.st_mtime_ns))
            files.pop(0).unlink()
            write(source / f"new {night}", b"new")
            data[night * MIB : night * MIB] = dice.randbytes(1000)
        with reads_under(source) as read:
            stored = summary(WINDOWS, "backup", f"{key}/tree", source, *sealing)
        stream = summary(WINDOWS, "put", f"{key}/stream", write(image, bytes(data)), *sealing)
        print(f"  night {night}: {stored['read_files']} files read, and {stream['sent_bytes']} bytes sent of the stream")
        assert len(read) > 150 if night == 1 else not read if night == 2 else len(read) <= 11, read
        assert night != 2 or stored["read_bytes"] == stored["read_files"] == 0
        assert night == 1 or stream["sent_bytes"] < 2 * MIB
        for name, system in ("windows", WINDOWS), ("linux", LINUX):
            run(system, "restore", f"{key}/tree", folder / name, "--delete", *sealing)
            assert_same(source, folder / name)
            run(system, "get", f"{key}/stream", folder / "got", *sealing)
            assert (folder / "got").read_bytes() == data
    for words in ["files", f"{key}/tree", "--json"], ["diff", f"{key}/tree", "2", "4"], ["ls", f"{key}/", "--json"]:
        assert run(WINDOWS, *words, *sealing).stdout == run(LINUX, *words, *sealing).stdout != b""
    assert b"+ new 4" in run(WINDOWS, "diff", f"{key}/tree", "3", "4", *sealing).stdout
    assert shown(folder / "windows" / "read-only") == shown(source / "read-only") != shown(source / "linked")


@check
def plain_nights(folder: Path) -> None:
    nights(folder)


@check
def sealed_nights(folder: Path) -> None:
    nights(folder, "--secret", SECRET)
    run(WINDOWS, "get", "sealed_nights/stream", code=77)


@check
def streams_deduplicate_across_systems(folder: Path) -> None:
    for number, (first, second) in enumerate([(LINUX, WINDOWS), (WINDOWS, LINUX)]):
        for sealing in list[Word](["--unsealed"]), ["--secret", SECRET]:
            image, key = write(folder / "image", dice.randbytes(32 * MIB)), f"{number}-{len(sealing)}"
            one, other = summary(first, "put", f"first/{key}", image, *sealing), summary(second, "put", f"{key}/second", image, *sealing)
            print(f"  {one['new_bytes']} bytes new, and then {other['new_bytes']}, with {other['sent_bytes']} sent")
            assert one["new_bytes"] >= 32 * MIB and other["new_bytes"] == 0 and other["sent_bytes"] < MIB


@check
def many_small_files(folder: Path) -> None:
    source = folder / "source"
    files = [write(source / str(number % 30) / str(number), dice.randbytes(12_000)) for number in range(3000)]
    for read_files in 3000, 20, 20:
        assert summary(WINDOWS, "backup", "small", source)["read_files"] == read_files
        run(LINUX, "restore", "small", folder / "linux")
        assert_same(source, folder / "linux")
        for path in dice.sample(files, 20):
            write(path, dice.randbytes(12_000))
    run(WINDOWS, "restore", "small", source)
    assert_same(source, folder / "linux")


@check
def a_tree_from_linux(folder: Path) -> None:
    source = folder / "source"
    grow(source)
    with write(source / "sparse", b"start").open("r+b") as sparse:
        sparse.seek(9 * MIB)
        sparse.write(b"middle")
        sparse.truncate(12 * MIB)
    write(source / "private", b"mine").chmod(0o600)
    run(LINUX, "backup", "linux/tree", source)
    for _ in range(2):
        run(WINDOWS, "restore", "linux/tree", folder / "back")
        assert_same(source, folder / "back")
    assert "WD" in shown(folder / "back" / "large") and "WD" not in shown(folder / "back" / "private")
    assert run(WINDOWS, "restore", "linux/tree", "-", r"a\linked too").stdout == b"one file"
    run(WINDOWS, "restore", "linux/tree", folder / "some", r"a\b\*.dat")
    assert_same(source / "a" / "b", folder / "some" / "a" / "b")
    assert os.listdir(folder / "some") == ["a"]


@check
def names_that_windows_cannot_have(folder: Path) -> None:
    source, target, outside = folder / "source", folder / "in" / "target", folder / "in" / "outside"
    refused = ["CON", "aux.txt", "a:b", "C:x", r"..\x", r"..\outside\kept", "dot.", "space ", "what?", "twin", "dir"]
    for name in [*refused[:-1], os.fsdecode(b"\xff"), "Twin", "Dir/one", "dir/two", "a", "old", "link/kept", r"..\y/z"]:
        write(source / name, os.fsencode(name))
    write(target / "OLD", b"another file")
    (target / "link").symlink_to(write(outside / "kept", b"outside").parent)
    before = tree(outside)
    run(LINUX, "backup", "linux/names", source)
    errors = run(WINDOWS, "restore", "linux/names", target, code=1).stderr.decode()
    named = {name.replace("\\\\", "\\") for name in re.findall(r'^error: "\./(.*?)": ', errors, flags=re.MULTILINE)}
    assert named - {"Twin", "twin"} == {*refused, r"\xff", "old", "link", r"..\y"} - {"twin"} and len(named & {"Twin", "twin"}) == 1, errors
    twin = ({"Twin", "twin"} - named).pop()
    made = {name: found and found[0] for name, found in tree(target).items() if not name.startswith("link")}
    assert made == {"Dir": None, "Dir/one": b"Dir/one", "OLD": b"another file", twin: twin.encode(), "a": b"a"}, made
    assert tree(outside) == before and sorted(os.listdir(target.parent)) == ["outside", "target"]
    assert run(WINDOWS, "files", "linux/names").stdout == run(LINUX, "files", "linux/names").stdout
    assert run(WINDOWS, "restore", "linux/names", "-", "./a:b").stdout == b"a:b"


@check
def what_wine_lacks_is_named(folder: Path) -> None:
    source = folder / "source"
    os.setxattr(write(source / "streamed", b"x"), "user.stream.Zone.Identifier", b"y")
    (source / "link").symlink_to(write(source / "sub" / "file", b"x").parent)
    os.mkfifo(source / "pipe")
    run(LINUX, "backup", "lacks", source)
    errors = run(WINDOWS, "restore", "lacks", folder / "back", code=1).stderr.decode()
    for name in "streamed", "link", "pipe":
        assert f'error: "./{name}"' in errors or os.path.lexists(folder / "back" / name), errors
    assert (folder / "back" / "sub" / "file").exists() and not list((folder / "back").glob(".gridvault*"))
    (source / "pipe").unlink()
    assert b'error: "./link"' in run(WINDOWS, "backup", "lacks", source, code=1).stderr


@check
def what_cannot_be_read_is_named(folder: Path) -> None:
    source = folder / "source"
    locked, busy = write(source / "sub" / "locked", b"locked"), write(source / "busy", b"busy")
    with meddling("lock", locked), meddling("write", busy):
        assert summary(WINDOWS, "backup", "locked", source, code=1)["incomplete"]
        assert re.search(rb"missing +sub/locked", run(LINUX, "files", "locked").stdout)
        run(WINDOWS, "backup", "locked", source, "--replace", code=1)
        run(WINDOWS, "put", "locked/stream", locked, code=1)
    run(WINDOWS, "restore", "locked", folder / "part", code=1)
    # A file that had a writer is read again too.
    assert [summary(WINDOWS, "backup", "locked", source)["read_files"] for _ in range(2)] == [2, 0]
    run(WINDOWS, "backup", "locked", folder / "nowhere", code=1)


@check
def a_drive_needs_its_backslash(folder: Path) -> None:
    write(folder / "drive" / "photo", b"photo")
    letter = Path(os.environ["WINEPREFIX"]) / "dosdevices" / "p:"
    letter.symlink_to(folder / "drive")
    run(WINDOWS, "backup", "drive", "P:\\")
    write(folder / "drive" / "new", b"new")
    for words in ["backup"], ["restore"], ["restore", "--delete"], ["restore", "--delete", "--dry-run"]:
        assert b"current folder" in run(WINDOWS, *words, "drive", "P:", code=1).stderr
    run(WINDOWS, "restore", "drive", "P:\\", "--delete")
    assert os.listdir(folder / "drive") == ["photo"]
    letter.unlink()


@check
def get_marks_no_file_as_sparse_and_writes_to_nul(folder: Path) -> None:
    data = dice.randbytes(MIB) + bytes(4 * MIB) + b"end"
    run(LINUX, "put", "disk", write(folder / "disk", data))
    # Wine ignores the mark, so only its trace shows the call.
    tracing = os.environ | {"WINEDEBUG": "-all,trace+file"}
    trace = subprocess.run(line(WINDOWS, "get", "disk", folder / "got.vhdx"), env=tracing, capture_output=True, check=True).stderr
    assert b"trace:file" in trace and b"0x000900c4" not in trace
    assert (folder / "got.vhdx").read_bytes() == data
    run(WINDOWS, "get", "disk", "NUL")


@check
def a_source_that_fails_stores_nothing(folder: Path) -> None:
    dump = write(folder / "dump", dice.randbytes(3 * MIB))
    for code in "1", "0x100", "0xc0000005":
        run(WINDOWS, "put", "dump", "--", "meddle", "half", dump, code, code=1)
    run(WINDOWS, "get", "dump", code=3)
    run(WINDOWS, "put", "dump", "--", "meddle", "half", dump, "0")
    assert b"a pipe does not tell" in run(WINDOWS, "put", "dump", "--replace", stdin=b"half", code=1).stderr
    run(WINDOWS, "get", "dump", write(folder / "old", dump.read_bytes()[:MIB]), "--in-place", "--version", "1")
    assert (folder / "old").read_bytes() == dump.read_bytes()


@check
def files_from_notepad(folder: Path) -> None:
    source = folder / "source"
    for name in "keep", "A.TMP", "App/Temp/x", "App/Temp/keep", "App/keep", "Full/x":
        write(source / name, b"x")
    patterns = f"*.tmp\r\napp\\temp\\\r\n!App\\Temp\\keep\r\n{dos(source / 'full')}\r\n"
    for encoding in "utf-8-sig", "utf-16":
        config = write(folder / "client.toml", CONFIG.read_text().replace("\n", "\r\n").encode(encoding))
        secret = write(folder / "secret", SECRET.read_text().replace("\n", "\r\n").encode(encoding))
        listed = write(folder / "list.txt", patterns.encode(encoding))
        words: list[Word] = ["--config", config, "--secret", secret, "backup", "notepad", source, "--exclude-from", listed]
        subprocess.run([*WINDOWS, *map(dos, words)], check=True)
        files = run(LINUX, "files", "notepad", "--json", "--secret", SECRET).stdout.splitlines()
        assert [json.loads(file)["path"] for file in files] == ["App", "App/Temp", "App/Temp/keep", "App/keep", "keep"]
    before = tree(source)
    run(WINDOWS, "restore", "notepad", source, "--delete", "--secret", SECRET)
    assert tree(source) == before


@check
def secrets_and_the_cache_are_private(folder: Path) -> None:
    own = next((WORK / "prefix/drive_c/users").glob("*/AppData/Local"))
    write(own / "gridvault" / "client.toml", CONFIG.read_bytes())
    subprocess.run([*WINDOWS, "put", "cached", dos(write(folder / "image", dice.randbytes(40 * MIB)))], check=True)
    cached = list((own / "gridvault-fingerprints").glob("*.gridvault-cache"))
    private = [SECRET, own / "gridvault-fingerprints", *cached]
    # Wine gives the administrators' rights to the file's group, so the list itself is asked.
    allowed = {who for path in private for who in re.findall(r";;;([^)]*)\)", shown(path))}
    assert cached and len(allowed - {"SY", "BA"}) == 1 and "WD" not in allowed, allowed
    assert not any(path.stat().st_mode & 0o007 for path in private)
    assert run(WINDOWS, "secret", "print", SECRET).stdout == run(LINUX, "secret", "print", SECRET).stdout


@check
def jobs(folder: Path) -> None:
    source, log = write(folder / "source" / "file", b"x").parent, folder / "log"

    def job(before: str, more: str = "") -> Path:
        log.unlink(missing_ok=True)
        text = f"run = ['backup', '{{host}}/job', '{dos(source)}']\nafter = 'echo after>> {dos(log)}'\n{more}\n"
        return write(folder / "job.toml", f"{text}before = '''\n{before}\n'''\n".replace("\n", "\r\n").encode("utf-8-sig"))

    def versions() -> int:
        return run(LINUX, "ls", "--versions").stdout.count(b"/job")

    run(WINDOWS, "job", job(f"echo one>> {dos(log)}\necho two>> {dos(log)}"), "--secret", SECRET)
    assert log.read_text().split() == ["one", "two", "after"] and versions() == 1
    run(WINDOWS, "job", job(f"meddle half {dos(source / 'file')} 3\necho two>> {dos(log)}"), "--secret", SECRET, code=1)
    assert log.read_text().split() == ["after"]
    assert b"hide a failure" in run(WINDOWS, "job", job("dump | zip"), code=1).stderr
    endless = f"echo began>> {dos(log)}\nping -n 9999 127.0.0.1"
    assert b"stop_after" in run(WINDOWS, "job", job(endless, "stop_after = '5s'"), code=1).stderr
    assert log.read_text().split()[-1] == "after"
    with subprocess.Popen(line(WINDOWS, "job", job(endless)), stdout=subprocess.DEVNULL) as first:
        try:
            wait_until(log.exists)
            assert b"still running" in run(WINDOWS, "job", folder / "job.toml", code=1).stderr
        finally:
            first.send_signal(signal.SIGINT)
    assert first.returncode == 1 and log.read_text().split() == ["began", "after"] and versions() == 1


@check
def a_node_is_killed(folder: Path) -> None:
    """It comes last, since a stream that is stored while a node returns deduplicates less well, from Linux too."""
    data, source = dice.randbytes(64 * MIB), folder / "source"
    grow(source)
    name, process = next(re.finditer(r"^(node\S*)\s.*?\b(\d{2,})\b", local("ls"), flags=re.MULTILINE)).groups()
    assert str(GRID).encode() in Path(f"/proc/{process}/cmdline").read_bytes()
    with subprocess.Popen(line(WINDOWS, "put", "killed/stream", "--trust-pipe"), stdin=subprocess.PIPE) as put:
        assert put.stdin
        put.stdin.write(data[: 40 * MIB])
        os.kill(int(process), signal.SIGKILL)
        run(WINDOWS, "backup", "killed/tree", source, "--secret", SECRET)
        put.stdin.write(data[40 * MIB :])
    assert put.returncode == 0 and run(WINDOWS, "get", "killed/stream").stdout == data
    run(WINDOWS, "restore", "killed/tree", folder / "back", "--secret", SECRET)
    assert_same(source, folder / "back")
    local("start", name)


def main() -> int:
    failed = []
    local("up")
    try:
        run(WINDOWS, "secret", "create", SECRET)
        for name in sys.argv[2:] or CHECKS:
            print(f"== {name}", flush=True)
            CONFIG.unlink(missing_ok=True)
            token: list[Word] = ["token", "create", name, "--role", "write", "--domain", name, "--out", CONFIG]
            subprocess.run([*LINUX, "--config", GRID / "client.toml", *token], check=True, capture_output=True)
            try:
                CHECKS[name](WORK / name)
            except Exception:
                traceback.print_exc()
                failed.append(name)
            shutil.rmtree(WORK / name, ignore_errors=True)
    finally:
        local("down")
    print(f"Failed: {', '.join(failed)}" if failed else "All have passed")
    return len(failed)


sys.exit(main())
