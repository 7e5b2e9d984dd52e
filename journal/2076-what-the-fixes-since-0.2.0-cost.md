# 2076. What the fixes since 0.2.0 cost

8b3531ea and 5a80c611 took turns, three times each, on an otherwise idle machine of 32 cores (AMD EPYC). Each run had a
fresh local grid of 16 nodes. Eight clients each backed up a directory under dated keys: a file of 400 MiB and 100 MiB in
files of 20 kB, all random. For the later night, 25 MiB of each large file were overwritten. One restored tree was
compared with its source. The table has the median, and the worst run.

| | 8b3531ea | 5a80c611 |
|---|---|---|
| First night, s | 5.14 (5.35) | 5.05 (5.06) |
| Later night, s | 0.86 (0.91) | 0.87 (0.92) |
| Restore, s | 5.64 (9.13) | 5.79 (5.81) |
| `put` of 20 kB, one key, ms | 24 (24) | **31 (34)** |
| The same under dated keys, ms | 25 (26) | **33 (34)** |
| `bench night`, later nights, MB/s | 4,662 (4,438) | 4,752 (4,543) |
| The clients' CPU in those, s/GB | 0.87 (0.87) | 0.85 (0.89) |
| The grid's CPU in those, s/GB | 1.12 (1.14) | 1.14 (1.16) |
| Device reads a MiB in those | 0.23 (0.27) | 0.23 (0.26) |

Only the small `put` differs by more than the runs do, by 7 to 8 ms. It now looks its key up before it sends anything
([2051](bugs/2051-a-forgotten-secret-stores-plain-text.md)), and opens its input on another thread
([2066](bugs/2066-a-hung-mount-outlasts-the-timeout.md)). The shares of those two were not measured.

## Later fixes, and 240 processes

The same again with c58dc0fb, each run followed by `scripts/bench/many-nodes --nodes 240`. The machine's disk was less steady.

| | 8b3531ea | c58dc0fb |
|---|---|---|
| First night, s | 9.04 (9.87) | 8.16 (8.89) |
| Later night, s | 0.82 (0.85) | 0.83 (0.90) |
| Restore, s | 3.88 (8.52) | 3.80 (3.88) |
| `put` of 20 kB, one key, ms | 21 (22) | **26 (30)** |
| 240 processes: the grid's CPU in a first night, s/GB | 30.5 (31.4) | 32.8 (38.2) |
| In later nights, s/GB | 10.7 (12.2) | 11.2 (11.5) |
| Device reads a MiB in those | 0.69 (0.70) | 0.66 (0.73) |

Again, only the small `put`'s runs do not overlap.

## 240 processes and 16 nodes again

8b3531ea and 640677d8 took turns at `scripts/bench/many-nodes --nodes 240`, three times each, as release builds on the same kind
of machine. Its host was busy during the first run of each.

| | 8b3531ea | 640677d8 |
|---|---|---|
| The grid's CPU in a first night, s/GB | 27.5 (30.5) | 30.4 (35.3) |
| In later nights, s/GB | 10.5 (13.1) | 11.2 (11.8) |
| Device reads a MiB in those | 0.66 (0.69) | 0.69 (0.70) |
| Their rate, MB/s | 1,361 (994) | 1,298 (1,102) |

The runs overlap in every row. The first night's median is a tenth higher, and was 8% higher with c58dc0fb, so a small cost there
is not ruled out. The later nights agree with the 11.6 s/GB and 0.66 reads a MiB of [performance.md](../docs/performance.md).

The workload on 16 nodes was run separately, with bed27b41, three times each. A run's figure for a small `put` or `get` is the
median of 28 calls.

| | 8b3531ea | bed27b41 |
|---|---|---|
| First night, s | 7.80 (9.92) | 9.26 (9.33) |
| Later night, s | 0.81 (0.87) | 0.86 (0.87) |
| Restore, s | 5.91 (7.12) | 8.32 (9.50) |
| `put` of 20 kB, one key, ms | 42.5 (43.0) | **48.8 (53.2)** |
| The same under dated keys, ms | 41.4 (42.6) | **48.8 (51.0)** |
| `get` of 20 kB, ms | 16.3 (17.1) | **18.6 (19.3)** |

Only the small calls differ by more than the runs do: `put` by 6 to 7 ms, as before, and `get` by 2 ms, whose cause was not
looked for. The runs of the nights and of the restore overlap. The medians of the first night and the restore are 19% and 41%
higher, but 8b3531ea's own runs took 5.18 to 9.92 s and 3.58 to 7.12 s, so three runs neither show a cost there nor rule one out.

**Not measured:** retention.
