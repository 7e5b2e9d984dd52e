# 1241. A commit seldom waits for a roll call

**Problem.** Since [1060](bugs/1060-a-backup-is-checked-as-it-commits.md), any commit over 512 KiB waited for the grid's next roll call, and those
were 0.6 s apart. Copies of a stored 8 MiB, put one after another, took 524 ms each against 64 at 128ae735. Later nights of half a second ran at
54% of their rate, and each part of an S3 upload waited too.

The pause guarded two costs at once: a disk's reads, and the calls to every node. They are now bounded apart. The evidence is the same as before,
and is still gathered after the request, so the promise has not changed.

| Change | What it bounds, and what it helps |
|---|---|
| A tree of up to 32 MiB that lies on up to 48 disks has a roll call of its own | At most 48 calls and reads a backup, which is four homes. A grid of up to 48 disks needs no walk to see that. While four commits share a roll call of the grid, or a gateway has four of its own under way, commits join the grid's. |
| The coordinator's roll calls are 2.5 ms apart for each node, up to 0.6 s | 400 calls a second up to 240 nodes, as there were at 240 before. On 16 nodes the pause is 40 ms. |
| Only a disk's reads are rationed: two a second, of which it saves up two | A busy disk answers by its next sync however often it is asked. Before, that answer waited its turn too. |
| A commit checks what was stored before while it writes the blocks that it carries | One wait in place of two |

| Option | Why not |
|---|---|
| A large burst of reads | It would pass a row of six puts, and no longer one. Saving up three already broke the test of two reads a second: 25 reads where it allows 24. |
| Ask to commit when the input ends, in a call of its own | A client that freezes after that call commits on stale evidence, unless a clock limits it. |
| Ask each block's leader, as a small tree does | 12 reads for each home, where a roll call has each disk read once. 1060 measured 6.5 reads a MiB. |
| Have an idle disk write and sync in place of a read | It keeps the letter of the bound, and costs the disk more. |
| Leave the parts of an upload unchecked | The grid cannot tell a part from a backup, and parts keep their disks busy, so they hardly wait now. |

**What still waits.** Backups over 32 MiB that write next to nothing, and follow one another on an idle grid, get two commits a second. So do
smaller ones with over four homes in a grid of over 48 disks.

**Measured** on 16 local nodes of a busy machine, as the median (and the worst) of twelve puts in a row of a file that is stored, in ms. It was one
run of each, so it shows that the wait has gone, and not that the times are equal. The changes were not measured apart.

| | 1 MiB | 8 MiB | 64 MiB |
|---|--:|--:|--:|
| 128ae735 | 61 (95) | 49 (108) | 98 (138) |
| With these changes | 76 (113) | 88 (111) | 500 (503) |

With every read of one leader's disk delayed by 2.5 s, eight puts in a row of an unchanged 256 MiB took 0.57 to 0.97 s each.
