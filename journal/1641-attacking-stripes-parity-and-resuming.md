# 1641. Attacking stripes, 8+4, resumed backups and `overdue`

Someone who wrote none of it read the changes with a promise in hand, and tried them on real processes. Nothing lost data.

## What broke

| What was done | What happened | Outcome |
|---|---|---|
| Two nodes down, and one byte flipped on each of two others, 20 KB apart in one stripe | The backup could not be read. Without stripes it could. | Mended |
| `home/jan` was no longer backed up, and `home/may` still was | They counted as one job, and `overdue` exited 0 | Only whole dates join keys |
| Four nodes lost, with an interrupted backup on them | `status` said `unavailable` and pointed to `verify`, which found every backup whole | Mended |
| Only read: a client's own `rm` ended its job | A stolen token could have silenced `overdue` | Mended |

## What held

| Subject | What was tried |
|---|---|
| Stripes and conversion | 20 minutes of writes, deletions and collections, partly on grids of 0.1.0, under kills, freezes, rot, old and empty disks, growth and blackouts |
| The same, at rest | A full grid that is killed during `gc`; containers of 600 MiB; `gc --erase`; a drain; `recover.py` and a client of 0.1.0 |
| 8+4 beside 9+3 | Four peers destroyed in mid-write, and four more killed after the repair: 229 of 229 backups with 8+4 restored |
| A resumed `put` | Killed, ended or failed; then edited and collected; dated keys, a secret, `--whole`, and a real loss in between |
| `backup` | 15 random nights with 10 kills, with moves and links. After a kill, an emptied mount point is still noticed, and `--replace` still leaves no deleted byte. |
| Deltas | 100 random nights |
| `ls` on 36 nodes | 123 keys that had just been written, while leaders and coordinators froze or died |
| S3 | Every way of paging through versions; chunked bodies that end early |

The page was only read. Not tried: wrong clocks with `overdue`, `gridvault job`, and a tree large enough for its lists to spill.

## Changed fault tests

| Change | Verdict |
|---|---|
| The inspector goes by each block's parity | The same without 8+4 |
| A full grid that goes back to 9+3 need be writable only after `gc` | Looser, in a point that nothing promises |
| The name server's test ends all links itself | Stricter |
| Repairs wait for no hanging checkpoint at all | Stricter |
| Each refused backup sends under 5,000 bytes, and no marker | As strict about content |
| The recovery tool's old disk is from before a split, not a compaction | Narrower, as the product is: a drive from before a compaction no longer makes up for a fourth loss. |
| After a disaster, the simulator gives up a readable version whose deltas' stripe is lost | Looser, within the exception for deltas |
| The fault test lets a commit say "lost" | Looser, by exactly the rule for reads. Seed 1643 had two commits refused while four peers were given up, which R10 demands. The same record was judged again. |

## The outside check

It has six more promises, and the phases `four-lost` and `resume`. One tenant's parity changes under every fault.

| Seed | Commit | Calls | Result |
|---|---|--:|---|
| 1640 | 6abab656 | 23,315 | 64 of 65 kept; the check was at fault ([1640](1640-reviewing-the-last-mends.md)) |
| 1641 | The two new phases | 3,910 | A new listing after the abandonment was blamed for lacking the abandoned keys. It has a promise of its own. |
| 1642 | 14ffbf9c, a debug build | 21,911 | All 71 kept, at a load average of 145 |
| 1644 | c8cf75b0 | 29,170 | 67 of 71 kept. In `crowd`, 105 of 200 restores had not ended after 300 s. |
| 1644 | 501cdfa5, 8 phases | 6,632 | None broken. `crowd` again followed `four-lost`; its slowest restore took 210 s. |
| 1649 | 501cdfa5, 14 other phases | 16,066 | None broken |
| 1650 | 501cdfa5, the last 6 | 9,253 | `no-false-alarm` broken: one status of 415 said `unavailable`, with no node down, as 12 file systems filled. |

Seed 1644 ran `crowd` after `four-lost` had striped all the data, and 1642 before. It needed no failure. Sixty restores on links of
30 Mbit/s took 38 s, and 148 s once they were striped, for which the nodes sent 7.7 times the bytes instead of 2.2. Pieces were decoded around
holders that were only busy. 60254ccf is the cure.

## The fault test

It failed its 30 minutes at c8cf75b0, with seed 1645, `--busy` and 189 faults. No answer was wrong.

- After a one-way partition, the grid was healthy only after 203 s, where 180 are allowed. The load average was near 300, etcd was slow, and
  the active coordinator changed about 11 times. Whether the load alone explains that is not known.
- The final reading ran out of its 180 s with 174 of the roots unread. `inspect` found all 81,463 blocks with 12 fragments.

[1920](1920-attacking-what-was-only-read.md) has what its record shows.
