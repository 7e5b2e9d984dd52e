"""Runs the reproductions that docs/known-issues.md links to. Start it through scripts/check/known-issues.

A script here exits with 1 while its bug is there, 0 once it is gone, and 2 if it could not set up. A scenario in the
simulator's `known_issues` is an ignored test, which fails while its bug is there.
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

SCRIPTS, SCENARIOS = Path("tools/known-issues"), Path("tools/sim/tests/known_issues")
SHARED_CODE = {"run.py", "grid.py", "lib.sh", "main.rs"}
EACH_SECONDS, ALL_SECONDS = 600, 900
# With namespaces of its own, a script takes its processes and mounts along however it ends.
CONFINED = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up && "$0"; exit']


def listed():
    page = Path("docs/known-issues.md").read_text()
    return [Path(link) for link in re.findall(rf"\]\(\.\./((?:{SCRIPTS}|{SCENARIOS})/[^)]+\.(?:sh|py|rs))\)", page)]


def build():
    """Returns the paths of the programs, by name. They are those of scripts/test, so that nothing is built twice."""
    command = "cargo test --workspace --locked --quiet --no-run --message-format json-render-diagnostics".split()
    built = map(json.loads, subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout.splitlines())
    is_wanted = lambda it: it.get("executable") and it["profile"]["test"] == (it["target"]["kind"] == ["test"])
    return {it["target"]["name"]: it["executable"] for it in built if is_wanted(it)}


def try_out(case):
    """Returns the outcome, and a line that says more."""
    seconds = min(EACH_SECONDS, deadline - time.monotonic())
    if case.suffix == ".rs":
        command, failure = [programs["known_issues"], "--ignored", f"{case.stem}::"], 101
    elif subprocess.run([*CONFINED, "true"], capture_output=True).returncode == 0:
        command, failure = [*CONFINED, case.resolve()], 1
    else:
        return "not run", "it needs root"
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, tempfile.TemporaryFile() as log:
        os.chmod(folder, 0o755)
        env = os.environ | {"GRIDVAULT_BIN": programs["gridvault"], "TMPDIR": folder, "PYTHONDONTWRITEBYTECODE": "1"}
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


cases = listed()
present = {path for top in (SCRIPTS, SCENARIOS) for path in top.rglob("*.*") if path.suffix in (".sh", ".py", ".rs")}
if unlisted := sorted(str(path) for path in present - set(cases) if path.name not in SHARED_CODE):
    sys.exit(f"docs/known-issues.md lacks {', '.join(unlisted)}")
names = {name.replace("_", "-") for name in sys.argv[1:]}
if unknown := names - {case.stem.replace("_", "-") for case in cases}:
    sys.exit(f"There is no known issue named {', '.join(sorted(unknown))}")
cases = [case for case in cases if not names or case.stem.replace("_", "-") in names]
programs = build()
deadline = time.monotonic() + ALL_SECONDS
with ThreadPoolExecutor(max(1, os.cpu_count() // 4)) as pool:
    counts = Counter(pool.map(report, cases))
print("Known issues:", ", ".join(f"{counts[it]} {it}" for it in ("still failing", "now passing", "not run")))
