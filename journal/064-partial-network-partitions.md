# Partial network partitions

*2027-01-04*

> The detection that is described here has been replaced by [one failure detector](099-one-failure-detector.md).

**The problem.** On 24 machines, 2 nodes were cut off from 5 others while everybody else, and the coordinators, reached
both sides. One more node was off. A write waited 20.7 s, which was the whole cut.

Leaders on each side blamed the other side, so seven nodes were slow at once. The coordinator took that for a [general
stall](044-adaptive-timeouts.md), in which it waits 10 s before each new term. And none of the seven was [cut
off](050-indirect-failure-detection.md), since most nodes spoke for it.

**How it was measured.** In the simulator: 24 nodes, 12 slots each, five backups a second, and a cut that lasts 30 s.
The figure is the longest time for which one supernode had a leader that was cut off from one of its peers, in seconds,
and in brackets the new terms. Each is the worst of seeds 0 to 3. It is not a client's wait, which can be longer.

| Sides, and nodes off | Before | The smaller side is cut off (9fe57f0) | Leaders step aside | And stay aside for 30 s (f849a96) |
|---|---|---|---|---|
| 1 and 1 | 2.0 (3) | 2.0 (3) | 2.0 (3) | 2.0 (3) |
| 1 and 5 | 11.6 (11) | 6.6 (117) | 6.6 (26) | 6.8 (10) |
| 2 and 2 | 11.4 (9) | 4.6 (182) | 5.2 (18) | 5.4 (6) |
| 2 and 5 | 30 (15) | 7.0 (244) | 6.8 (37) | 6.0 (18) |
| 2 and 5, 1 off | 20.8 (32) | 6.4 (294) | 7.0 (38) | 5.8 (28) |
| 3 and 3 | 12.6 (14) | 6.0 (335) | 6.6 (39) | 6.8 (19) |
| 3 and 8 | 30 (56) | 8.2 (348) | 7.0 (58) | 6.8 (34) |
| 4 and 4 | 30 (19) | 13.4 (280) | 20.6 (32) | 9.2 (15) |

All three find the rift in the same way: two nodes that each say they cannot reach the other are both alive, which an
accusation in one direction does not show. If three nodes account for all such pairs, it is a rift and not an overload.

**The first guess was wrong.** Treating the smaller side as cut off seemed the obvious cure, and made ten to twenty
times the terms. A node that holds no slot is no longer called, so the evidence lapses, it gets its slots back, and all
begins again.

**What we kept.** Peers never talk to each other to take a batch. Only the leader must reach all twelve, so it is enough
to choose one that stands on neither side. That needs no stand-in, and spends none of the margin of three. The evidence
lapses here too, and the balancer then moved leaders back, so a rift is now remembered for 30 s.

**What is left.** Nodes beside a rift are found only as calls cross it, so the first new leader may be another of them.
That is why it still takes up to 7 s, and not the 3 s that we aim for when a node fails. No rule is touched: this only
chooses when a term ends and who leads the next.

**What a review found.** One node that is cut off from all the others also makes such pairs, with everybody who has
missed it. A new term counts as troubled until its leader has reported, so for 30 s any new term deposed those leaders,
and the next had to load its state. With 24 nodes and 32 supernodes, one node cut off and another switched off 10 s
later, 9 to 11 sound leaders were deposed (seeds 0 to 5), where none had been before. Now a leader makes way only if it
is isolated, or waits for a peer that is beside a rift too. None is deposed there, and in seven kinds of rift (seeds 0
to 2) the worst time of each is within 0.2 s of what it was. Forgetting the rifts of a node that counts as cut off cured
it as well, but in a grid of 12, which cannot replace that node, 1 and 6 then took up to 30 s in place of 7.4.

## Three nodes cut off from all others, again and again

The outside check then cut 3 of 24 nodes off from all other nodes, but not from the coordinators, for 36 s, and another
3 straight afterwards. **Writes stalled for the whole cut**, which broke its limit of 30 s. Nothing was lost.

In the simulator (24 nodes, 4 slots each, three such cuts in a row, seeds 0 to 15), the longest time for which a
supernode kept a peer that was cut off:

| | `--rebuild-after` 10 minutes: worst | Seeds at 36 s | 8 s: worst | Seeds at 36 s |
|---|---|---|---|---|
| Before | 36 s | 12 | 36 s | 3 |
| A node that is found cut off is replaced whatever the margin | 36 s | 1 | 17.6 s | 0 |
| And that finding is remembered, and waits for no backoff | 36 s | 1 | 17.6 s | 0 |
| And after 4 s one leader's failed ping is enough | 8.8 s | 0 | 8.0 s | 0 |

There were three causes, and we guessed only the first.

- **The margin.** A slow owner stays while three slots are behind, and the stand-ins of the last cut were still behind.
  But an owner that nobody can reach is no part of any margin. Its files stay where they are, as a dead one's do.
- **The verdict lapsed.** Once such a node has lost most of its slots, few call it, and the two that are cut off with it
  outvoted those. It then looked like a rift, and leader after leader stepped aside in vain, with a backoff of up to
  16 s. So that part of the harm was of our own making, an hour before.
- **Six nodes on probation are a general stall,** in which each complaint waits 10 s.

A node that is only late mostly answers pings, and the 4 s are stretched in a saturated grid. That does not spare one
wholly: a review saw a fourth slot fall behind in a simulated grid with messages delayed by up to 3 s, and in one-way cuts.
The former keeps its files, and nothing was lost.
