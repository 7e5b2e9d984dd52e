# 1580. An interrupted backup goes on

## The problem

A `put` that was stopped at 90% sent 100% again after six epochs. So a first backup that needs more than a night never ended.

## Options

| Option | Verdict |
|---|---|
| Keep the blocks in any order, as `sync` does (1261) | No. Under grouped placement a leaf is found through a base, and so is a delta. |
| A file of state on the client | No. It keeps no block. |
| Put partial catalogs into the stream itself | No. They would stay in the version, and a full read would not give the same tree twice. |
| An unfinished root whose tree is a stream: what is stored, the rest of its predecessor, and a catalog | Chosen. The next backup needs nothing new: it is a base, and for a directory the previous backup. |
| Catch signals, and write a last root | No. It saves a second of sending, and Ctrl-C also ends a pipe's writer, whose half dump must not be committed. |

A root is written whenever a sixteenth of what was sent is not kept. That is at most 84 roots for the first 10 GiB.

## Figures

1,500 MiB of noise, killed ten times with `gc` in between, counted by a proxy, on a machine with a load of 60 to 290.

| Backup | A run lasts | Sent, over its bytes |
|---|---|---|
| `put`, resting four times as long as each root took (97e6663d) | 4.5 s | 1.23 |
| `put`, without that rest (c47873c7) | 4.5 s | 1.12 |
| Sealed `backup` of 25,771 files | 4.5 s | 1.20, and 1.29 at the highest load |
| The same | 14 s | 1.12 |

A kill costs about a second: the writes in flight, and the calls for a root, which queue behind them. A catalog takes more such calls.

## What went wrong

- An unfinished root left the same hints as a version. Two failed dated nights would have hidden the last good one. It has a stem of its own.
- A seal holds for an unfinished root too, so a grid could have passed one off as a version. Lookups and listings refuse that.
- An unfinished root with lost blocks kept the grid unavailable, while `verify` named nothing. It names it.
- A random run ended with lost blocks although all versions restored. The first guess was a list beside a delta, which was indeed
  never healed, since a delta is no hit during a loss. That is mended, but this run's blocks were bases of deltas that counted as lost
  and could still be read.

## Costs

Finding bases takes five calls to leaders instead of three. A delta that is found in an unfinished root has no lineage in the
cache, so the next night stores that leaf whole if it changes again.
