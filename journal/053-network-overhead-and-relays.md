# Network overhead at scale: keep-alives and request relays

*2027-01-04*

> **Partly overturned.** The relay is gone ([095](095-removing-regrouping-and-the-relay.md)).

## The problem

A node of 240 did 29% of what a node of 24 did, and 1,000 nodes collapsed. We had guessed at thin messages and at
handshakes, and counted nothing. b410a2b counts calls by kind, writes and connections, and the kernel counts the rest.
The machines and the load are those of [scale.md](../docs/scale.md), which has the final figures. **Both targets are
still missed.**

## What the counts showed

- **Keep-alives, which nobody had suspected.** Every socket was probed after 2 s of quiet. With their answers, that was
  half of all packets at 240 nodes, and four fifths at 1,000, where it took the whole core. Now a link sends an empty
  frame only while a call is waiting on it (2350bbc). The price is that an idle connection that has died is found by the
  next call, which fails and is repeated.
- **The benches themselves.** Each asked every node for its counters every 2 s, and there is a bench for every 4 nodes.
  Hence `--unmetered` (5de72a5). Part of the gain from before to after is therefore in the measuring, and we did not
  take the two apart.
- **Queries.** Without those two, a GB of a later night took 8,700 calls with queries at 240 nodes, against 2,500 at 24.
- **Writes that were sent twice.** In one first night clients sent 28 GB for 15. A gateway gave a call up once it was
  5 s old and any of its hundred leaders failed. Now its patience begins anew if most of a pass got through and no
  leader is out of reach (4cb7f0f).

## What was tried

Nodes stand in a square. A request goes along its gateway's row and down its leader's column, in a bundle with whatever
else goes that way. e2882a5 has every variant, as switches. 240 nodes, **one run each**, all without probes, meters and
most pings, and with a beat of 40 ms:

| | First night of `night`, MB/s a node | Later nights | Their calls with queries, a GB | Their packets |
|---|---|---|---|---|
| Ten grids of 24, direct | 10.5 | 84 | 2,500 | 18,000 |
| Direct | 5.9 | 34 | 8,700 | 46,000 |
| Direct, with CUBIC in place of BBR | did not end in time | 30 | 8,600 | 48,000 |
| Queries relayed; a bundle waits only for the one before | 5.7 | 36 | 8,100 | 43,000 |
| Writes too | 6.9 | 35 | 7,900 | 47,000 |
| Queries relayed, in bundles 40 ms apart | 6.0 | 37 | 6,800 | 41,000 |
| 100 ms apart | 6.3 | 38 | 4,300 | 37,000 |
| **Writes too, 100 ms apart** | **7.8** | **37** | 4,200 | 38,000 |
| The same, 200 ms apart, with a beat of 120 ms | 6.7 | 32 | 3,400 | 34,000 |
| 100 ms, with four times the supernodes | 6.3 | 24 | 4,500 | 59,000 |

A fixed 100 ms would hold one stream to a few hundred MB/s on any grid. So the gap is 24 round trips, up to 100 ms
(9623390). While it is at that limit, small calls are relayed too and the beat is 40 ms (7baf198). With 8 round trips
and a beat of 10 ms, the first night had twice the appends.

**The case for the relay is modest.** As built it took 6.3 to 6.7 in the first night and 28 to 33 in later ones, with a
few benches uncounted, which is no better than the 34 of going direct. We keep it for new data, and because a node then
writes through 2√N neighbours and not N. We did not run 1,000 nodes, or 96, without probes and without it. On one
machine under heavy other load, three runs each of c800ad8 and 5ad93c6, it cost at 96 nodes:

| MB/s; the grid's CPU s/GB | Direct | Relayed |
|---|---|---|
| One stream, later nights | 1382, 1287, 1337; 3.7 | 713, 813, 1006; 4.1 to 4.5 |
| One stream, first night | 265, 288, 400; 33 to 37 | 192, 249, 314; 29 to 31 |
| 64 streams, later nights | 1705, 1794, 2593; 3.5 to 4.3 | 1629, 2047, 2255; 4.6 to 5.2 |
| 64 streams, first night | 278, 346, 390; 21 to 31 | 343, 404, 412; 21 to 23 |

So 80 nodes may be too few to begin at, and a lone stream should go direct. Sixteen nodes relay nothing, and in eight
runs each showed no difference beyond the noise, which was large.

No rule is touched. The leader gets the very bytes that the gateway made, and a bundle that is lost is no more than a
call that is lost. The storms have too few nodes to reach the relay: `sim/tests/relays.rs` and `--nodes N` do.

## Where it begins

Later nights are the main job, so that doubt was put to the test: `bench night --size 4GiB --nights 5` on one busy
machine, with the disks in memory, two runs each in turn.

| MB/s | Direct: first night | Later nights | Relayed: first night | Later nights |
|---|---|---|---|---|
| 96 nodes | 755, 705 | 4004, 4165 | 486, 678 | 2220, 1882 |
| 240 nodes | 372, 400 | 2557, 2204 | 511, 434 | 2276, 1923 |

At 96 it loses outright. At 240 it gains on new data what it loses on later nights, here as on separate machines. So it
now begins at 400 nodes, and `--relay-from` moves that. The 400 is a guess: all we know is that 1,000 nodes work with
it, and we never ran them without. If they work without it too, it should go.

## Wrong guesses

- That routing through neighbours would merge requests by itself. A link of the square carries a few dozen a second, so
  two legs are as many calls as one, unless they wait.
- That more supernodes would help by evening the load. The busiest node's share of the CPU went from 1.4 times the mean
  to 1.3, and appends more than doubled. The busiest machine is mostly a slow one.
- That a profile would show what else grows. It is flat: no function of a node has over 2.5% of its machine's busy time.

## Open

- A later night asks about each leaf under a pointer block that has changed, though most were under last night's too.
  Receipts for those from one leader would remove most queries. That changes R1 and R14.
- A grid that is far behind is still sent everything three times, and ends terms for peers that are only slow.
- We did not try more streams, or larger ones.
