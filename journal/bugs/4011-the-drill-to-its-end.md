# 4011. The drill, to its end

The drill had once failed at `overdue --problems` with "some blocks may be lost", and its last page had never been run.

**That answer was most likely true.** The failed run's logs are gone, and the step passed in the next run. On a local grid with abandoned
supernodes, the same message came in the one trial that had an unfinished backup, and in neither of two that had none. That backup had lost
blocks, the status said `unavailable`, and `verify` named it. The drill interrupts a backup when it fills the grid, and never checked that
its last recovery had ended in a healthy grid. It now removes unfinished backups there, and demands that.

| What else failed | Cause | Cure |
|---|---|---|
| `gc --erase` named `set-aside` folders that had been deleted | A node remembered them until its next start, so the manual's way out did not work. | It looks again every 15 s. |
| The node still had two disks after `status --wait` | Probably a status from before the restart, half a second earlier, at a load average of 100. In one trial on a local grid, the disk was gone before the grid was settled. | The drill first waits for the failed folder to show. |
| HAProxy did not start | The drill's `systemctl` could not read quoted settings, and nothing had made `/run/haproxy`. | Both are mended in the drill. |
