# Adaptive timeouts under overload

*2027-01-04*

> The detection that is described here has been replaced by [one failure detector](099-one-failure-detector.md).

> **Partly overturned.** A node that no other node hears is now found down without the longer timeouts
> ([050](050-indirect-failure-detection.md)), and `status` no longer gives each node just a second
> ([052](052-status-under-overload.md)).

## How we knew

The first run on separate machines gave 24 one-core nodes 1,200 streams of new data, with all the window that they
wanted. The grid did not merely go slowly. Heartbeats queued behind backups for over a second, so live nodes were found
down: 178 new terms in 80 s. Clients heard no pulse, moved, and sent everything again: each byte went 2.9 times, and one
backup waited 71 s. No backup failed. On one machine we had never seen this, since loopback has no queue to speak of.

## What we did

All our waits were fixed, and short enough to meet a stall of 3 s. Making them longer would give that up for every
failure. So they now follow the evidence (df373f4):

- The coordinator notes how late the answers are that *do* come. If more than three nodes, and more than a twentieth of
  all, have lately taken 250 ms or more, it waits up to 8 times as long before it calls one down. Silence is no
  evidence, so a dead rack is found as fast as before, and a refused connection is death at once.
- Probes carry that factor to the nodes, which stretch their pings, their retries and their complaints of slow peers.
- A client that has heard a gateway again after a long gap bears four times that gap for a while.

No rule rests on any of these times. The price is that a node that freezes in a saturated grid can stall backups for 8 s
or more.

**We did not repeat that first run on the new code,** so we cannot say how much of its collapse is gone. The curves in
[scale.md](../docs/scale.md) were taken with fewer streams, on a tree just before df373f4 that did not yet stretch
pings.

## It was not enough

In the first full night on 240 machines (df373f4, but for a few commits that landed meanwhile) hardly a node was found
down, yet 1,593 terms were ended in 95 s for a slow peer. We had expected saturation to be general, and a general stall
was already waited out. But only some machines were saturated at any moment. They fell behind one after another, and
each was replaced before the next, so there never seemed to be many. Every stand-in was more work for another node.

One round of collection took over four minutes. Each new term threw away its leader's part of the round, and some term
was always new.

So (ba7a5ea) nodes on probation count towards a general stall, if they and the slow are more than 6 and more than a
fortieth of all. And a leader that stays keeps its round. **R18 still holds:** what a supernode sends depends only on
its addresses and on what was frozen, and the round is handed on only under the same prefix, from a term that was open,
whose advance was therefore acknowledged.

| The same night, once each | Before | ba7a5ea |
|---|---|---|
| New terms in the first minute | 1,597 | 207 |
| The first night: seconds, and times that a byte was sent | 51, 2.6 | 27, 1.0 |
| Nights in four minutes | 14 | 19 |
| Epochs opened meanwhile | 2 | 9 |
| Longest stall in later nights | 15.5 s | 12.8 s |

The two changes were not tried apart, and the wider general stall has no test of its own. No round ended in either run
while the budget was held at 1 MiB/s.

## Open

- Patience grows only after late answers, so the first seconds of a sudden overload still end terms for nothing.
- `status` gives each node a second and is not stretched, so in a saturated grid it calls nodes down, and the grid
  unavailable, while the coordinator sees them all.
- 1,000 nodes on 250 machines were barely usable, and we did not know why. [Counting
  packets](053-network-overhead-and-relays.md) found it.
- Gateways should admit what the grid can take in a second or so, not a fixed number of bytes. Then the queues would not
  form.
