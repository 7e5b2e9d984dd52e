# 1981. Performance, as measured before 0.2.0

These sections of docs/performance.md at e143cafc were taken on earlier builds. [1980](1980-the-figures-of-0.2.0.md) has the release's.

## CPU and rate

Commit ccd39420 took turns with release 0.1.0 and borg 1.2.4. A grid has 16 node processes, TLS and tokens; borg reads a pipe and keeps one local copy. CPU times leave out what a
process takes to start. The stream has 2 GiB, of which 5% is new each night, and files are in the page cache.

| | | CPU s/GB | Of it, the grid | MB/s | The clients' MB |
|---|---|--:|--:|--:|--:|
| A later night | **A file** | 1.71 (1.86) | 0.78 | 2,445 (2,177) | 98 |
| | With `--whole` | 1.41 (1.46) | 0.67 | 3,082 (2,954) | 98 |
| | With a secret | 1.90 (1.92) | 0.69 | 2,106 (2,057) | 80 |
| | An open file, read twice like a device | 1.86 (1.96) | 0.77 | 1,860 (1,777) | 96 |
| | A pipe | 1.99 (2.04) | 0.84 | 1,599 (1,517) | 117 |
| | 0.1.0, a file | 1.93 (1.93) | 0.86 | 2,387 (2,378) | 66 |
| | borg | 3.30 (3.42) | | 219 (215) | 82 |
| All new | **A file** | 12.0 (13.3) | 6.5 | 470 (432) | 122 |
| | With `--whole` | 11.0 (11.3) | 6.4 | 490 (480) | 122 |
| | With a secret | 13.4 (14.0) | 5.6 | 391 (382) | 107 |
| | 0.1.0, a file | 12.4 (12.4) | 7.9 | 583 (309) | 106 |
| | borg | 5.03 (5.12) | | 157 (157) | 82 |
| Four cold restores of 0.4 GB, after six nights | **`get`** | 7.05 (7.17) | 4.3 | 561 (535) | 304 |
| | 0.1.0 | 6.38 (6.54) | 3.8 | 628 (550) | 272 |
| | borg | 3.03 (3.56) | | 323 (317) | 328 |

```sh
compare() { scripts/bench/compare --baseline OLD_BINARY "$@"; }
compare --workloads one-stream --scale 2.67 --nights 3 --tools gridvault-{file,whole,secret,open,pipe} baseline-file borg
compare --workloads restore --nights 6 --tools gridvault-pipe baseline-pipe borg
```

## Exact and grouped placement

`scripts/bench/traces` records what real programs write night after night, and replays it through `put`. These are single
runs at 4a7ba54, on 24 node processes with 32 supernodes, keeping seven nights. Calls are those to supernodes, for each GB
of the later nights.

| Trace | Space of `grouped`, against `exact` | Calls: `exact` | `grouped` |
|---|--:|--:|--:|
| 18 cloned machines, 12 nights | 1.04 to 1.10 | 270 to 440 | 260 to 400 |
| PostgreSQL's folder and dump, 30 nights | 1.00 | 990 to 3,460 | 240 to 400 |

## On disks held to a hard disk's rates

`scripts/bench/hard-disks` lets each node make 100 writes, 100 reads and 150 MB of each a second. That is a throttle, not
a disk: a lone sync is as quick as ever. With `--backups` at 30665eb, 64 clients wrote a first night at 385 (345) MB/s, later nights at
3,447 (2,341), and 246 (228) small backups a second.

| Restores, MB/s | Fresh | After 30 nights and `gc` | Then 3 nodes down | All 64 at once |
|---|--:|--:|--:|--:|
| 0.1.0 | 184 (174) | 52 (49) | 41 (39) | 237 (212) |
| 4c13233c, `--whole` | 184 (155) | 193 (144) | 105 (98) | 425 (406) |

## Under overload

[`bench overload`](../docs/benchmarks.md#under-overload) at 5f8f9fc7, on 20 virtual machines of one core each, with 32 supernodes.
A load of 1 is 48 clients that offer 400 MB/s with fast disks, and 170 MB/s at 100 IOPS, for 10 s. Each case is **one run**.
No backup failed, and no term ended.

At four times that load the grid took 587 MB/s with fast disks and 286 at 100 IOPS, and the slowest 1% of lookups took under 0.5 s. At 2dfb3fc0, a node
that was killed, frozen or cut off added at most 3 s in 19 runs of 22, and up to 5.0 s in the others.

## Other figures

| | Figure | Method | Commit |
|---|---|---|---|
| Small backups, 8 clients | 497 (457) a second; at half of that, the slowest 1% take 20 (25) ms | `bench small --clients 8 --duration 3s` | 2cc8b638 |
| The same, 64 clients | 2,044 (2,035) a second; 49 (49) ms | `bench small` | 182b6408 |
| A client's memory for a stream of 1 TB | 109 MiB | `scripts/bench/terabyte` | 182b6408 |
| TLS and tokens | A fifth more of the grid's CPU in later nights, and a third in the first | `bench night`, with and without `local up --insecure` | 0762ccd |
| A night's rate while a node is rebuilt, or the grid grows by a sixth | 99% (91%); 92% (88%) | `scripts/bench/disturb --scale 0.25` | dbe08a9 |
| The same during garbage collection | 109% and 96% in two runs, which freed only 82% and 87% of what expired | The same | 86f9171 |
| Disk after collection | 1.42 times the live compressed bytes | The same | 056b79e |
| An idle node | 31 MiB | One run | 86f9171 |
| `sync` over 100 Mbit/s, 80 ms and 0.1% loss, with BBR | 71 to 88% of the link, and 1.01 times the clients' bytes | `scripts/bench/second-site`, one run on a busy machine | 4b2b85e0 |

## Disk after 30 nights

The disk after 30 nights, over that with `--whole`, in one run of `nightly-bytes --nights 30 --expire --seed 48151` at 1d53cf87. The second figure is with a secret.

| Kept | First night | 30 | 7 | 3 | 1 |
|---|--:|--:|--:|--:|--:|
| A database's tar, uniform changes | 1.00, 1.05 | 0.25, 0.26 | 0.56, 0.59 | 0.85, 0.90 | 1.29, 1.35 |
| A tar of small files | 1.00, 1.03 | 0.30, 0.31 | 0.69, 0.72 | 0.98, 1.02 | 1.32, 1.37 |
| Six clones | 1.00, 1.03 | 0.83, 0.88 | 0.98, 1.03 | 1.02, 1.07 | 1.05, 1.09 |
