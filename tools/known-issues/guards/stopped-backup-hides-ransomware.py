#!/usr/bin/env python3
"""Wrong: every file is overwritten, the night's backup runs into `stop_after`, and the next run ends it. The first run
had sent under 64 MiB, which is not counted as new. So the job is not flagged, and `overdue --problems` exits 0.
Right: it is flagged as suddenly all new. CONTROL=1 leaves the stopped run out."""
import os

from grid import CONTROL, TOP, cannot, small, verdict

grid = small()
os.chdir(TOP), os.mkdir("data")
client = grid.token("db", "--role", "append", "--expect-every", "26h")
for nights in 3, 0:
    for number in range(150):
        open(f"data/{number}", "wb").write(os.urandom(1 << 20))
    for _ in range(nights):
        grid.must(*client, "backup", "data", "data")
open("job.toml", "w").write('run = ["backup", "data", "data", "--limit", "5MiB"]\nstop_after = "10s"\n')
CONTROL or grid.show(*client, "job", "job.toml").returncode or cannot("the run was not stopped")
grid.show("ls", "--unfinished")
grid.show(*client, "backup", "data", "data").returncode and cannot("the second run has failed")
code = grid.show("overdue", "--problems", "--all").returncode
verdict(code == 0, f"overdue --problems exits {code}")
