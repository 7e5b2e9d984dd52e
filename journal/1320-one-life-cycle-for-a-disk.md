# 1320. One life cycle for a disk

**Problem.** A disk's mode lay in `kept`, `failure`, `unreadable`, `blocked` and `is_overflowing`, and there were four ways to mount it.
Each flag had its own way out. Reading them side by side showed two slips. A disk that took a new id was mounted again while its old
mount could still write. And a disk whose device had failed was mounted again if an old journal had become readable.

**Decision.** `store/life.rs` has `Serving`, `ReadOnly(reason)` and `Absent(reason)`, and one pure function that changes them. There are
four reasons: full, passing, unreadable (with the file) and lasting. A mount takes one argument, the file that it may give up. What
differed between the four kinds of unreadable disk now follows from the file's name. The quorum rule for giving up is a function of
the map and the reports. A test takes the cycle through every history of five events.

**What could be deleted: nothing.** The plan was to drop about 700 lines. Each mechanism was switched off in turn, under the
simulator's `shortages`, and unless that settled it, under `disks` and `terms`.

| Without | Scenarios that fail |
|---|--:|
| The overflow | 5 |
| The ballast | 1 |
| Mounting again when more of an unread segment can be read | 7 |
| Replacing a file that cannot be appended to | 4 |
| Replacing a small file that cannot be overwritten | 1 |
| Reading a replaced file back | 1 |
| Probing an idle device | 3 |
| A new id for a copy that is locked out | 2 |
| `rejoined/`; `set-aside/` | 1; 1 |
| Giving up during the pause after a slow mount | 1 |
| Marking disks unresponsive before a `forget` | 1 |
| The trial allocation at a mount | 0 |
| Telling *heard by others* from *disputed* | 0 |

Some of those scenarios also assert that the mechanism was reached, so a failure does not always prove that a user would notice. The
trial allocation is for quotas, which the simulator lacked. It has that fault now, and a scenario, which was not run without the
mechanism. The last row is the failure detector's, whose own tests were not among those run, so it stays too.

**Counts.** States are counted by reading, from the list of [1080](bugs/1080-one-answer-to-can-this-be-read.md), which had overlooked *rejoined*. Lines are
those of `crates/*/src` without tests.

| | 128ae735 | 554dd05b | bb9195d8 |
|---|--:|--:|--:|
| Special states of a disk | 32 | 34 | 31 |
| Flags for its mode; ways to mount | 5; 4 | 5; 4 | 1; 2 |
| Lines in `node/store` and `node/mounts` | 3,477 | 3,839 | 4,019 |
| Lines in all crates, other work included | 66,702 | 73,180 | 85,459 |
| `invariant!` | 8 | 9 | 24 |

The three that went are *kept* (two kinds) and *blocked*, which are *unreadable* now. *Locked out*, *unread segments*, *set aside* and
*rejoined* are still counted. So there are fewer states, and more lines.

**A wrong guess.** One new invariant said that no commit but a batch names a container. It stopped 31 of 40 random runs: the marker
that revokes a file's edits names one too. Another, that no counted block is condemned, could have been broken by a message that put a
round's phases out of order. Such a message is refused now.

**Left as it is.** [882](bugs/882-a-bad-sector-at-the-end-of-a-file-fails-the-disk.md). A container could be replaced without asking other
disks, since its old file is kept. But the replay would then cut off a direct write that lies in the zeros as torn, on any number of
disks at once. A fourth log may not be rolled back in any case (R7).

**Beside it.** `BlockApi` has no default bodies, and a test's gateway names the calls that it answers plainly. The layouts of old maps
and roots are in `protocol/stored`. The map's formats are still variants of one enum, not a type each, since that is how they are stored.
