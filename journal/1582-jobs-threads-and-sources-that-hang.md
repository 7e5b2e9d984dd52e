# 1582. Jobs, threads, and sources that hang

## Jobs

A fleet had no timer, and a snapshot script that failed told nobody.

| Option | Verdict |
|---|---|
| `ExecStartPre` and `ExecStopPost` | No. Their failures do not reach the grid, and some servers have only cron. |
| A setting for each option of `backup` | No. It would be a second command line. |
| `run` is the command line, parsed before any script runs | Chosen |

The backup is a child process. So it holds no snapshot open when `after` unmounts that, and its being killed is reported. The scripts
first ran under `sh -e`, where `pg_dump | gzip` succeeds with half a dump. They run with `pipefail`.

The recipe for LVM has run only against stand-ins, for want of a kernel with the device mapper, and the timer has not run under systemd.

## Sources that hang

A call to a dead mount cannot be cancelled. Each thread says which path it works on, and a task counts ticks without a step. It counts
ticks and not time, so a machine that was suspended does not fail. Syncing a local disk is exempt, since it shows no progress.

Going on without the path would need threads that can be abandoned with their batches. The backup fails instead, and what it has sent is
kept. If a FUSE server has taken a request and never answers, the kernel keeps the process even after it has said so.

## Threads

`--threads` bounds the pool that computes and the pools for files. Setting the affinity would be exact, but would tie a backup to cores that
the server may need most. With one thread, a backup of 350 MiB used 0.5 cores.

## Restores

A hard link that the target refuses is fetched again as a copy. Copying the first name would be quicker, but whoever can write in the
target could have put another file there.
