# Where a failover's seconds went

*2027-01-05*

## The problem

Six tests kill, freeze or cut off a node among large writes, and allow it 3 s beyond its share of the work. All six
failed ([123](123-checking-the-changed-tests.md)). A log of every batch, fence and join showed four causes. Finding the
failure was not among them: that took 0.2 s for a kill, and 1.1 s otherwise.

Each cell is what a frozen node adds at four times the load: to the whole load, beyond the node's share, and to the
slowest small backup. Each row includes those above it.

| | Short of CPU | Hard disks |
|---|--:|--:|
| At e43f0f63 | 5.5 s; 2.0 s | 4.8 s; 5.7 s |
| A live leader says which batch was the last | 4.5 s; 2.0 s | 1.8 s; 3.2 s |
| The simulator scales what runs on a compute thread | **11.2 s**; 1.4 s | 1.0 s; 2.4 s |
| Gateways relieve a crowded leader | 0.6 s; 3.2 s | 1.3 s; 3.2 s |
| With the rest, below | 2.0 s; 1.2 s | 0.8 s; 2.9 s |

## A batch that only the dead peer lacks

When a peer dies, the batch in flight reaches the other eleven. None of them can say that it was never acknowledged, so
it was kept, as unconfirmed (R6). In each of the dead node's supernodes, all owners then verified its whole container,
the stand-in decoded it, and each retried write needed a second batch to heal its blocks.

But eleven times in twelve the leader is alive, and it knows. Its word is good only if it cannot change its mind, so a
leader now acknowledges a batch under the same lock under which its own disk takes a fence, and that disk answers with
the last batch that was acknowledged. R5's rule is as it was: no later batch of the term has been or will be
acknowledged, so the term may end there. The evidence is in memory, so no disk can falsify it. Every batch up to there is
on all 12 peers, so P1 to P4 rest on nothing new.

The coordinator waits for that one answer as long as for any fence. A grace of 0.1 s and one turn in the disk's queue was
too short on hard disks, and one late leader cost a small backup 1.8 s.

## One node leads twice as much

Sixteen supernodes on 15 nodes leave one node with two. Short of CPU it ran at 100% for 20 s after the others had
finished. The simulator had hidden that: its leaders coded on the thread that answers heartbeats, which slowed them all.
That was also why live nodes were taken for dead. The two sizes that decide it now come from `Limits`.

| Option | |
|---|---|
| Leaders take turns with the extra supernode | Not built. Each new leader loads the whole state. |
| Clients choose other homes | Not built. These had been chosen before the failure. |
| Gateways verify and code every write | Not built. Fragments are a third more to send, on every grid and all night. |
| They do so for a node that leads over 1.5 times the mean share (e9356f5a) | **Kept.** It follows from the map, and costs an even grid nothing. |

At first that made small backups slower. The leader saw only its own short delay, so its window grew, and twenty tickets
came back at once. The gateway's time now counts towards the write's delay. Each class of writes has its own usual
delay, and an overdue large write holds back no small one (9d7f54ba): one had waited 3.6 s for that.

## The rest

- A stand-in made a commit to empty its log, and one for each piece, at 0.3 to 0.6 s each. It now makes one.
- A leader that was cut off when most peers had already answered kept its own gateway's writes, until their client gave
  up after 15 s. It now refuses them once any awaited peer is silent and it hears no coordinator.

## What gained nothing

- **Fences, promises and maps in a journal group of their own,** ahead of batches: as many runs got worse as better.
- **No larger window for the crowded leader:** better short of CPU, and 1 to 2 s worse on hard disks.
- **Putting off the reexamination while backups run:** up to 2.4 s in one run of 18, and under 0.7 s in most. It would
  need a timer.

## What is left

- **The margin is thin.** The tests use seed 1. With seed 2, on a later commit, 5 of 18 runs missed, by up to 0.7 s.
- A dead *leader's* last batch is still unconfirmed, and its whole container is still rebuilt on the stand-in.
