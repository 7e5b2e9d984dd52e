# 4011. The drill, to its end

The drill had once failed at `overdue --problems` with "some blocks may be lost", and its last page had never been run.

**That answer was most likely true.** The failed run's logs are gone, and the step passed in the next run. But the drill never checked that its last
recovery had ended in a healthy grid, and two things can leave blocks lost there:

- An unfinished backup, as the drill may leave when it fills the grid. On a local grid, that gave the same message in the one trial that had one, and
  in neither of two that had none. The status said `unavailable`, and `verify` named it. That was my first guess.
- An older version that a new backup of the same data has not healed ([4013](../4013-breaking-the-cures-and-the-new-write-path.md)). A later drill
  met just that, and `verify` named four. So this is the likelier.

The drill now removes both, as the manual says, and then demands a healthy grid.

| What else failed | Cause | Cure |
|---|---|---|
| `gc --erase` named `set-aside` folders that had been deleted | A node remembered them until its next start, so the manual's way out did not work. | It looks again every 15 s. |
| The node still had two disks after `status --wait` | My first guess, a stale status, was wrong: it failed again. The data is rebuilt within a second, and the grid can be settled 0.3 s before the empty disk leaves the map, as one of three trials showed. No data depends on that. | The drill allows it 10 s. |
| HAProxy did not start | The drill's `systemctl` could not read quoted settings, and nothing had made `/run/haproxy`. | Both are mended in the drill. |

With these cures the whole drill passed, at 35f84a90.
