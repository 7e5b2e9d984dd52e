# 1060. A backup is checked as it commits

*2027-01-08*

**The problem.** Since [185](185-backup-acknowledged-on-unreachable-blocks.md), a hit on a pointer block polled every
disk, and a hit on a leaf polled 12. That checked the wrong moment: backups that were open when four peers died exited 0,
and could not be restored. It also cost each disk a read for each hit anywhere, and one leader whose disk read slowly
failed every poll.

**The decision** is R10 in [design.md](../../docs/design.md#r10-a-loss-does-not-spread-to-new-backups). The evidence is
gathered after the root is asked for, and hits protect nothing. P1 to P4 still hold: receipts, epochs and the root's record
are as they were, and the check only refuses more. A refusal for a lost block is final, so it must be remembered (R2). The
gateway has the leader remember it by sending the same request with a condition that cannot hold.

| Option | Why not |
|---|---|
| Roll calls inside the heartbeats | A report never waits for a disk, so an answer takes two heartbeats, and a gateway a third to hear it. A grid without a coordinator would need a second mechanism. A call of its own is one function for both. Only its outcome rides in heartbeats. |
| The client sends its set of homes | It does not know those under a reused subtree, and an old client sends none. |
| One call for each disk | 12,000 calls a roll call on 1,000 nodes, instead of 1,000. |
| A lease on the last roll call | It rests on clocks, and on evidence from before the request. |

**Wrong guesses.**

- *Trees of up to 2 MiB and 40 blocks ask their leaders.* Most clients of `bench night` are about that size: 6.5 reads a
  MiB on 48 nodes. With 512 KiB and 12 blocks, and with a busy disk answering by its next sync, it was 1.0 on 60 nodes
  (100 clients, 512 MiB). The two changes were not measured apart. Four blocks would have made 256 KiB wait for a roll call.
- *A hit waits for a roll call whenever the map has changed.* Every failover then stalled queries for up to 2 s, and a
  supernode between two terms cost hits. Three scenarios failed. Hits ask only while the coordinator suspects something.
- *A small tree may have any height.* Its levels are read, or written, one after another. With messages of 1.5 s the call
  outlasted the client's timeout.
- *A receipt that expires in a commit is the client's.* Those of carried blocks are the gateway's, which now says to retry.

**Counts,** from real processes on 48 nodes of one disk, on a busy machine. Trust the reads, and not the times.

| Device reads (wall ms) | 128ae735 | d0cbe01b |
|---|--:|--:|
| 4 KiB, new | 0 (53) | 0 (69) |
| 1 MiB, unchanged | 195 (62) | 48 (433) |
| 64 MiB, unchanged | 104 (110) | 54 (398) |
| The same, with one disk that reads slowly | 521 (12,234) | 56 (351) |
| 1 GiB, new | 0 (5,147) | 48 (5,250) |
| 1 GiB, unchanged | 422 (1,102) | 132 (1,504) |
| 512 MiB that others have stored | 5,107 (791) | 48 (721) |
| 200 × 256 KiB, new, in turn | 0 (7,238) | 0 (8,167) |
| The same again, in turn | 19,015 (5,273) | 11,825 (6,852) |
| S3 put of 1 MiB, new | 0 (57) | 0 (75) |

The 48 of a roll call are shared by all backups that wait for it. In `bench small` on 24 nodes, by turns, 128ae735 made 169
and 188 backups a second, and 12a22738 (a less optimised build) 189 and 184.

One run each of `bench night --clients 100 --size 512MiB --nights 4` on 60 nodes: later nights took 18.8 reads a MiB and 12.1
CPU s a GB at 128ae735, and 0.70 and 11.0 at 673a10d5. But the three nights took 3.5 s instead of 1.6, since each of those
small backups waits for a roll call.

**What it costs.** Backups that follow one another wait up to 0.6 s each, unless they have at most 512 KiB, or are at most
2 MiB and nearly all new. So does each part of an S3 upload. While a supernode has failed, each commit reads its tree's
pointer blocks, which must end within the client's timeout, and a hit on a segment reads one. Nothing remembers that a
subtree has passed. While a disk hangs in a supernode that is short of others, a roll call takes 2 s.

**Tests.** `roll_call_model.rs` checks the real tally exhaustively, and finds the promise broken by each of three mistakes.
With the check taken out, 12 of the 18 random runs of old data below seed 100 fail, and so do six scenarios.

**States.** Gone: the gateway's poll and its memory of the last one, the leaders' word in attestations, and the bulletin's
flag for the whole grid. New: a roll call's outcome, and the bulletin's two lists of prefixes. A block has no new state.

## On a quiet machine

2cc8b638 took turns with 128ae735, three runs each; docs/performance.md has the table. On 240 processes a later GB cost the grid 12.7, 12.5 and
13.9 CPU s, against 28.9, 26.0 and 28.6, and made 0.7 to 0.8 reads a MiB, against 25 to 29. `bench small` did not change. The price is the wait
for a roll call: a put of a stored 8 MiB took 523 to 525 ms in a row of six, against 61 to 80, and later nights of half a second ran at 54% of
their rate. Letting a lone commit start a roll call at once, within the same two reads a second on average, has not been tried.
