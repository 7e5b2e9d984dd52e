# 1581. A backup's lists on tapes

## The problem

A backup of 2 million files took 1.4 GB. 300 MB at 20 million is 15 bytes a file, so no list of files can stay in memory.

## Options

| Option | Verdict |
|---|---|
| Smaller entries | No. A name alone is more than that. |
| A mapped file | No. Its pages count as the process's, and a full disk is a signal. |
| One pass that scans, reads and writes | No. Following moves needs the whole earlier scan. |
| Each step is a pass over compressed pages, which spill to a file | Chosen. Nearly every step went in the catalog's order already. |

Pages never change, so a snapshot of a tape is cheap. That gives an unfinished backup its catalog (1580). If the file has no room, pages stay
in memory, since a full disk is no reason to have no backup.

## Figures

Files of 60 bytes, 50 to a folder, on ext4. Each is one run, under a load of 90 or more, so wall times say little.

| | Before (6abab656) | After (97e6663d) |
|---|---|---|
| 2 million, first night | 1,388 MB, 8 s of user time, with its data in the grid already | 105 MB, 24 s; 98 MB and 19 s with its data in the grid |
| 2 million, unchanged | 1,301 MB, 4.5 s | 84 MB, 9.8 s |
| 20 million, first night | Not run | 136 MB, 280 s; 0.9 GB of temporary file near the end |

Both programs gave the same leaves. The cost is 2.6 microseconds a file on a later night, most of it on one thread. The profile is
flat: decoding, copying, and zstd. Files with hard links still have an entry in memory while they are read.
