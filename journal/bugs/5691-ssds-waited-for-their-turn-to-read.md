# 5691. SSDs waited for their turn to read

**Who found it.** `compare --workloads night --scale 0.25` on a quiet machine ([4133](../4133-a-full-grid-and-where-the-arms-time-goes.md)).

**How it showed.** Eight clients' later nights ran at 0.74 of the rate of 9d180e52. With every step timed, a commit waited some 270 ms for its roll call, of a night's 500, and a sync took 1 ms.

**Cause.** A disk that makes no sync attests by a read, and had two of those a second. That spares a hard disk seeks, and an SSD nothing. 9d180e52 had the same ration. But backups now end
sooner and together, so no sync of another answers for them (reasoned).

| Later nights, MB/s: the median (worst) of six, on 32 quiet cores | |
|---|--:|
| 9d180e52 | 1,258 (763) |
| As it was | 1,025 (930) |
| An SSD does not hope 0.6 s for a sync, which was the first guess | 1,017 (700) |
| **An SSD reads at once** | **2,074 (2,044)** |
| The same, and each backup has its own roll call, for half as many reads again | 2,325 (1,987) |

**Fix.** A disk that syncs quickly reads at once. A hard disk behind a controller's cache syncs quickly too, so the ration returns after eight slow reads in a row.

**Gain.** By `compare`, without LTO, 164eb372 ran at 2,020 and 2,059 MB/s, and 9d180e52 at 959, 1,166 and 1,253, in turn. A third run of 164eb372 met the time limit, on a host that had become busy.

The same runs compared other workloads with 1870718e. These are medians of three, in MB/s. A restore lasts only 0.3 s, and its runs differ by up to a third. So restores are not shown to be within 5%.

| | 164eb372 | 1870718e |
|---|--:|--:|
| One stream: first night, later night | 571, 1,899 | 585, 1,829 |
| Restores: fresh, aged, degraded | 1,281, 1,095, 956 | 1,308, 1,239, 1,299 |
| Small backups | 456 | 485 |

**Cost.** An SSD reads once for each roll call. The reads for a MiB on 240 processes were not measured again.

**Tests.** `r10_a_crowd_on_quick_disks_waits_for_no_turn_to_read` and `r10_a_hard_disk_that_syncs_quickly_soon_rations_its_reads_too`. The three tests of the ration ran on the simulator's
usual disks, which are quick. They now run on hard disks, with the same limits.
