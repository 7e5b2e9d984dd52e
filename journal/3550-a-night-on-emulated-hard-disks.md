# A night on emulated hard disks

**Problem.** The main job had never run as it is meant: on hard disks that fill up, while backups expire, nodes die and
the grid grows. `gridvault bench night` lets each night wait for its slowest client, and has no client that seals.
`scripts/bench/hard-disks` throttled a cgroup, which lets a tenth of a second's requests through at once, so a lone sync
was as quick as ever. [docs/benchmarks.md](../docs/benchmarks.md#a-night-on-hard-disks) has the method that replaces both.

## How to emulate a disk

| Option | Verdict |
|---|---|
| A cgroup's throttle | No queue, no latency, and it does not count the file system's own writes. Deleted. |
| Replace libc's functions, with `LD_PRELOAD` | The prototype did, for five of them. A trace of one node showed eleven more kinds of call that change or read a disk, and `rustix` calls the kernel without libc. Each new call would have been free, unnoticed. |
| ext4 on a loop device over FUSE, with the arm in the daemon | The truest, and not tried. It needs the page cache kept small for each disk, cannot tell a journal from a container, and copies each byte twice more on cores that are needed. |
| **A seccomp filter that traps system calls** | Chosen. No call can go round it, and one without a rule fails the run. A disk's files get descriptors from 2,048 up, so calls on sockets are not trapped. |

The prototype charged two seeks for a sync of a file named `journal`, and one for any other. Now no cost depends on a
name: a sync pays for a commit when ext4 would make one. Twenty rounds of each operation, on ext4 on a loop device with
the emulation counting the same calls:

| Each round | ext4's commits | The emulation's | ext4's KiB | The emulation's |
|---|--:|--:|--:|--:|
| Append 20 KB, `fdatasync` | 1 | 1 | 43 | 43 |
| Overwrite, `fdatasync` | 0 | 0 | 23 | 23 |
| Overwrite, `fsync` | 1 | 1 | 35 | 31 |
| Write to allocated space, `fdatasync` | 1 | 1 | 35 | 43 |
| Create, write, sync it and its folder | 1 | 1 | 51 | 64 |
| Rename, sync the folder | 1 | 1 | 19 | 44 |
| Delete, sync the folder | 1 | 1 | 35 | 32 |
| Sync with nothing changed | 0 | 0 | 0 | 0 |
| Append to eight files, sync them in turn | 8 | 8 | 377 | 357 |
| The same, with their write-back begun together | 1 | 1 | 245 | 293 |

The times are not measured: no real drive was at hand. 8 ms and 150 MB/s are assumed.

"No read cache" has one exception. A node asks for extents of 256 KiB ahead, and then reads them in pieces. To charge both
would count each read twice, so what is read ahead stays for a second.

## The clients

A load generator that links the client can measure only programs of its own wire version. So each backup is a real `put`,
fed through a pipe by a process that paces it. That costs a process and a connection for each backup, as in real life.

The worst 10 s go by bytes taken from the pipe. By acknowledgements, a perfect grid would have only about 70% in its first
10 s, since a backup lasts 7. The stall is taken at the pipe too, and not from the program's own account.

The grid is started again after it has been filled. A node that has once seen a quick sync takes its disk for an SSD, and
bypasses the journal.
