# 1165. A page for disasters

`operations.md` had 5,661 words, and told disasters as paragraphs in which the step, its reason and its exceptions ran
together. The steps for four lost nodes were spread over several paragraphs, and the recovery tool had no steps at all.

Disasters are in `recovery.md`, as numbered steps behind a table that leads from what `status` says to the section. Exit codes
and JSON fields became tables. A full grid stayed in `operations.md`, since nothing is lost in it. The two pages have about 4,900
words, of which some 400 are the drill's hidden checks.

## What running it found

`scripts/check/drill` had been changed for `coordinator form` and `disk init`, and not run. It hung in its last section: it
started two wiped nodes without `disk init`, so the grid had 11 nodes, and a backup waited. The step had been in a hidden
comment, so the guide had never shown it. It is a visible step. The drill reads both pages, and has every command that it had.
The failed disk comes after the full grid, where it came before the drain. It then passed, in 270 s.

These were followed by hand on `local up`, with a debug build:

| Procedure | Outcome |
|---|---|
| Four peers of a supernode destroyed, of 16 nodes | 195 blocks lost; `verify` named 2 of 4 backups. One healed by a new backup, the other was removed, and the grid was healthy. |
| All 12 disks put back from copies | Exit 75 and "old copies"; `--last-known` gave version 1; with the originals, version 2 |
| Six of 12 nodes killed | The sixth `forget` was refused. `ls --last-known` listed both keys, and `get` exited 75. |
| The recovery tool | Listed the keys from 6 disks, and read a directory's stream from 9. After four nodes were given up, `put --base-version` of its output healed a directory. |
| A given-up drive added to a live node | The other backup was whole again, and the grid healthy. |

Not followed: two grids, a full etcd, a file that cannot be read, and old copies that are started slowly.

## The two pages about tests

`promises.md` had a row for each of 62 promises, several of which named the same rule of the checker. It has a row for each
rule, which is what a reader holds when a run fails, and a list of what the load does. `testing.md` told each theme of the
simulator in a paragraph that repeated the comments in the code. It has a line for each.
