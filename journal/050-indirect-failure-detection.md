# Indirect failure detection: telling dead nodes from slow nodes

*2027-01-04*

> The detection that is described here has been replaced by [one failure detector](099-one-failure-detector.md).

## The problem

On [a saturated grid](044-adaptive-timeouts.md) every wait is stretched up to eight times, also that for a frozen
node. And nobody had timed a node that is cut off. `scripts/disturb` now does both: `failover` drops packets in five
ways, and `saturated` puts all packets through one narrow link with a queue of 0.4 s. A node cut off from the other
nodes, but not from the coordinator, stalled backups for 3.8 s. In the simulator, where such a leader had nothing to
write and so never noticed, a backup failed.

## The choice

Heartbeats already have connections of their own. A thread or a protocol of their own would not pass a queue in the
network, so we did not build that. Instead **any answer to any node counts as life**, since a saturated node is always
answering somebody (d273cf2).

- Each node notes when each other last answered, and since when it has waited in vain. When a probe is 0.3 s overdue,
  the other probes ask about that node. If three nodes have waited a second and none has heard it, it is down, whatever
  the stretch. If nobody is waiting for it the stretch applies, and holds up no backup. A node that others still hear
  gets 2 s at least.
- An answer that comes after its node was given up still counts as a late one. Before, a grid whose answers all took
  over a second at once never stretched anything.
- Nodes name those that do not answer their pings. All are then asked, and if at least two accuse a node, and more than
  have heard it, it is replaced in every supernode (6d2a208).
- A gateway does not wait in full twice for the same silent leader, and a leader that reaches neither its peers nor a
  coordinator lets its writers go after 2 s instead of 20. Its gateway then does not try again, whatever headway it has
  made elsewhere: that once cost 3.65 s (1d48154).
- The waits for confirmations, fences, inventories and the coordinator's probes are now stretched like the rest.

No rule rests on any of this. [performance.md](../docs/performance.md) has the figures for real processes. In the
simulator (`slow_peer`), a whole small backup takes at most 2.4 s with a leader cut off, with or without the
coordinator.

`scripts/disturb --scenarios saturated --scale 0.25`, on a busy machine:

| | Before (8b60e8b, one run) | After (five runs, at about d273cf2 and 9f24ab4) |
|---|---|---|
| The frozen node is found down after | 5.1 s | 1.4 to 1.6 s |
| Longest call, undisturbed | 5.4 s | 5.3 to 6.9 s |
| Longest call, around the freeze and the return | 10.5 s | 6.3, 6.5, 11.1, 18.2 and 24.7 s |

**So the node is found in time, and the stall is not shown to be any shorter.** On that link an ordinary call already
takes over 3 s, a new term takes some ten round trips, and the stand-ins' copies share the link. In the worst run the
slots were handed back while it was still saturated, and calls waited out the client's 15 s; we did not find where. A
client also bears a silent gateway for up to 8 s once it has seen long gaps.

## Wrong guesses

- We first believed an accuser unless it was itself accused by more. But nobody pings a node that leads nothing, so
  three such nodes, cut off together, deposed every leader.
- That run also showed slots being handed back to a home that was still cut off, because a new leader had not yet
  looked. They now wait for its survey.
- A leader that was found cut off was at first replaced only where it led. Each other supernode then found out with its
  next batch, one after another, and a backup took 3.7 s.

## A straggler's term is still fenced

It works, so it could be [handed over](018-graceful-leader-handover.md). We built that (d273cf2) and took it out
(4371725): the closing batch and the one before it wait for the very disk that is slow. `slow_peer`, the slowest 1% and
the longest in ms, a few commits apart:

| | Handed over | Fenced |
|---|---|---|
| A disk takes up to 1 s | 2690, 4060 | **1931, 2997** |
| Up to 0.3 s | 1356, 1883 | **1251, 1639** |

## Found on the way

With the timing changed, seed 200 left a supernode fenced for ever. Its last batch had reached one disk only, and had
rotted there. All the others had been mounted again, so none could show that it was never acknowledged, and R5 chose it
as the end time after time. A disk that is told to adopt its own last batch now reads it, and drops it if it is rotten
(ec7bfb6). **The promises hold:** nothing that could be read is lost, and to the next attempt the disk is one that was
rolled back by a batch, which R5 allows for. `r5_a_term_ends_though_the_only_copy_of_its_last_batch_has_rotted` tells
the story.

Seed 3372 (at edaa5ac) failed for a fault of the test's. An order may be lost with the registry, and the simulator gives
it again if the map's generation has changed and the map lacks it. But the first rebuilt map had been lost too, so the
next had the same generation. It now counts the losses of the registry instead.
