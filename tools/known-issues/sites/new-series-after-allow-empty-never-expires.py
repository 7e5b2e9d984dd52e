#!/usr/bin/env python3
"""Wrong: a job once ran with `--allow-empty`, so none of its later backups has a hash of its mounts. Then it gains `--series`, as the
changelog advises. No mount is ever missing, but the last backups from before stay for good: "newer ones may lack a mount".
Right: series.md: the first backup under a new name displaces "versions with the same mounts".
CONTROL=1 leaves out `--allow-empty`."""
import subprocess

from grid import CONTROL, Grid, verdict

grid = Grid("grid")
subprocess.run("mkdir -p srv/data; echo x >srv/conf; mount -t tmpfs none srv/data; echo x >srv/data/db", shell=True, check=True)
for night in range(1, 13):
    grid.must("backup", f"srv/night-{night}", "srv", *(["--allow-empty"] * (night == 1 and not CONTROL)), *(["--series=srv/night"] * (night > 5)))
grid.show("expire", "srv/", "--together", "--keep-last=3")
left = [row["key"] for row in grid.rows("ls", "--versions")]
verdict(len(left) > 3, f"--keep-last 3 leaves {left}")
