"""Runs the reproductions that the known issues and the limits of the promises link to. Start it through scripts/check/known-issues.

A script here exits with 1 while its bug is there, 0 once it is gone, and 2 if it could not set up. A Rust test that is
ignored as a "known issue" fails while its bug is there.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPTS = Path("tools/known-issues")
SHARED_CODE = {"run.py", "grid.py", "lib.sh"}
EACH_SECONDS, ALL_SECONDS = 600, 1800
# With namespaces of its own, a script takes its processes and mounts along however it ends.
CONFINED = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up && "$0"; exit']


def find_cases():
    """Each script, and each ignored test as its file and then its name."""
    scripts = [path for path in SCRIPTS.rglob("*.*") if path.suffix in (".sh", ".py") and path.name not in SHARED_CODE]
    ignored = re.compile(r'#\[ignore = "[^"]*known issue.*?\bfn (\w+)', re.DOTALL)
    sources = map(Path, subprocess.check_output(["git", "ls-files", "*.rs"], text=True).split())
    return sorted(scripts + [path / name for path in sources for name in ignored.findall(path.read_text())])


def file_of(case):
    return case if case.suffix else case.parent


def build():
    """Returns the program's path. It is that of scripts/test, so that nothing is built twice."""
    command = "cargo test --workspace --locked --quiet --no-run --message-format json-render-diagnostics".split()
    built = map(json.loads, subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines())
    programs = (it for it in built if it.get("executable") and not it["profile"]["test"])
    return next(it["executable"] for it in programs if it["target"]["name"] == "gridvault")


def try_out(case):
    """Returns the outcome, and a line that says more."""
    seconds = min(EACH_SECONDS, deadline - time.monotonic())
    if not case.suffix:
        command, failure = [*"cargo nextest run --workspace --locked --run-ignored only".split(), case.name], 100
    elif subprocess.run([*CONFINED, "true"], capture_output=True).returncode == 0:
        command, failure = [*CONFINED, case.resolve()], 1
    else:
        return "not run", "it needs root"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, tempfile.TemporaryFile() as log:
        os.chmod(folder, 0o755)
        env = os.environ | {"GRIDVAULT_BIN": program, "TMPDIR": folder, "PYTHONDONTWRITEBYTECODE": "1"}
        env["PATH"] = f"{Path(program).parent}:{env['PATH']}"
        try:
            status = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env, timeout=seconds)
        except subprocess.TimeoutExpired:
            return "not run", "it ran out of time"
        log.seek(0)
        text = log.read().decode(errors="replace").strip()
    figure = (re.findall(r"panicked at .*\n(.*)", text) or text.splitlines() or [""])[-1]
    return {0: "now passing", failure: "still failing"}.get(status.returncode, "not run"), figure


def report(case):
    began = time.monotonic()
    outcome, figure = try_out(case)
    print(f"{outcome:13} {case.stem} ({time.monotonic() - began:.0f} s): {figure[:160]}", flush=True)
    return outcome


cases = find_cases()
listed = "".join(Path(page).read_text() for page in ("README.md", "docs/known-issues.md", "docs/design.md"))
if unlisted := sorted({str(file_of(case)) for case in cases if f"{file_of(case)})" not in listed}):
    sys.exit(f"The known issues lack {', '.join(unlisted)}")
names = {name.replace("_", "-") for name in sys.argv[1:]}
if unknown := names - {case.stem.replace("_", "-") for case in cases}:
    sys.exit(f"There is no known issue named {', '.join(sorted(unknown))}")
cases = [case for case in cases if not names or case.stem.replace("_", "-") in names]
program = build()
deadline = time.monotonic() + ALL_SECONDS
with ThreadPoolExecutor(max(1, os.cpu_count() // 4)) as pool:
    counts = Counter(pool.map(report, cases))
print("Known issues:", ", ".join(f"{counts[it]} {it}" for it in ("still failing", "now passing", "not run")))
