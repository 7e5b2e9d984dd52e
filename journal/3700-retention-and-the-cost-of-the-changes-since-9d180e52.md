# 3700. Retention's time, and what the changes since 9d180e52 cost

Logged decisions, guards and trails, the single commit check and the stages of `put` all lie on a backup's path. Their cost was
measured together, so no share of any one is known. Release builds of 9d180e52 and bc8dc5fd took turns, three times each and
without a warm-up, on an otherwise idle virtual machine of 32 cores (AMD EPYC).

## Retention

`scripts/bench/retention --dir /dev/shm` took **5.2 s** with bc8dc5fd, against a goal of a minute. Of 12,000 clients, 11,996
had backed up, 30 times each. Ten policies cut their 359,880 versions to 47,984, and the script found exactly the newest four of
each key left. The versions are tiny, and the 16 nodes kept their data in memory, so this says nothing of hard disks.

That is **one run**. With the filling of the grid the script took 118 s, and there was no time for more.

## Backups

Each run had a fresh grid from `gridvault local up --nodes 16`, with its data, the input and the client's cache in `/dev/shm`.
In this order:

1. 50 calls of `put db/DATE FILE`, each with the next date and 20 kB of new random data. A run's figure is their median.
2. `put --json big FILE` of 2 GiB of random data, under GNU `time`. For the later night, 100 evenly spaced runs of 1 MiB were
   overwritten, and the same key was used. That version was restored, and equalled the file in every run.
3. `gridvault bench small --json`, with its defaults. No backup failed or was wrong.

The table has the median, and the worst run.

| | 9d180e52 | bc8dc5fd |
|---|---|---|
| `put` of 20 kB under dated keys, ms | 41.4 (43.0) | 43.5 (43.8) |
| `bench small` at the top rate, backups a second | 3,859 (3,797) | 3,879 (3,518) |
| Its slowest 1%, ms | 31.6 (35.5) | 33.4 (33.5) |
| The slowest 1% at half of that rate, ms | 21.2 (23.5) | 22.4 (27.2) |
| Its short closing check, restores a second | 426 (361) | 348 (338) |
| First night, s | 6.12 (6.21) | 6.31 (6.44) |
| The client's CPU, user and system, s | 8.89 (9.02) | 9.17 (9.44) |
| Its peak memory, MiB | 124 (127) | 124 (126) |
| Sent, MB | 2,164 (2,164) | 2,164 (2,164) |
| Later night, s | 1.37 (1.38) | 1.30 (1.41) |
| The client's CPU, s | 2.20 (2.23) | 2.08 (2.29) |
| Its peak memory, MiB | 76 (80) | 75 (78) |
| Sent, MB | 118.0 (118.1) | 117.4 (118.5) |

The two commits' runs overlap in every row, so these show neither a cost nor a gain. Nor do three runs rule out a small cost.
The medians of the small `put` (2 ms slower), the first night (3% slower, with 3% more CPU) and the closing check (18% slower)
lie outside 9d180e52's range, as do the later night's (5% faster, with 5% less CPU). bc8dc5fd's worst top rate is 7% below
9d180e52's worst. Its runs also waited longer for the host's cores: 7 and 17 s in the two without retention, against 2 to 8 s.

**Not measured:** real disks, a network, sealed backups, directories, tokens other than the administrator's in the backups' runs,
and keys with a long history.
