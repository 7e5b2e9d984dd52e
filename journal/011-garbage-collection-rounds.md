# Garbage collection: distributed reference counting in rounds

*2027-01-04*

> **Partly overturned.** A supernode now pulls only from those that sent to it
> ([045](045-control-plane-scalability.md)), and a round's lists spill to disk
> ([080](080-garbage-collection-in-bounded-memory.md)).

**The problem.** The first design pushes numbered messages within numbered attempts, makes splits wait for a running
attempt, and adds a replay so that a new leader need not restart the round. That is three mechanisms, and a message that
is applied twice or never is a wrong count.

**Chosen.** A round is a list of levels. In each, a supernode applies the sum of what was sent to its blocks in the
level before, and works out what it sends. It keeps that until the epoch ends, and receivers pull it.

**Why R18 still holds.** A block sends in the level in which its count first leaves zero, or reaches it. That depends
only on its frozen tally and on the sums that it received in earlier levels. By induction on the levels, what is sent to
each address in each level is a function of frozen state alone: not of who leads, nor of how addresses are divided, as
long as nobody takes a shortcut for its own blocks. So:

- Pulling twice gives the same list, and a level is applied whole or not at all. No message needs a number.
- Two coordinators can only ask for the same levels. No attempt needs a number.
- A new leader replays its part from the others' lists, and the children of a split replay their parent's. Neither
  waits.
- Parts of a verdict from different leaders hold the same absolute values, and simply add up.

Root changes under different keys are not netted against each other, since a split may part those keys.

**Less is stored than the first design lists.** The kill list follows from the tallies at the advance, and whether a
root is counted follows from the epochs in which it came and went. So a verdict is tallies only, and a retired root is
dropped at once.

**The price:** each level is one pull for every pair of a sender and a supernode, even when the list is empty. With
1,000 supernodes and some ten levels that is up to 10 million small calls a round, about 40,000 for each of 240 nodes.

## What a round costs

`cargo run --release -p gridvault-protocol --example round_cost -- 4600000 50000000` drives the real state machines of
16 supernodes on one thread, with no disk or network: a real grid of 50 million blocks did not fit our disks. Each night
500 backups are replaced, which sends 1,473,000 changes of count and kills 121,500 blocks, whatever the grid's size. The
time is for the levels, the verdicts and the advance, on three nights in a row, on an otherwise idle 8-core machine.

| Code | Blocks | Seconds | Blocks | Seconds | Ratio of the medians |
|---|---|---|---|---|---|
| 2470fc0 | 5.5 million | 2.76, 2.78, 3.01 | 50.5 million | 6.83, 7.14, 7.21 | 2.57 |
| fae0633: one lookup for each block | 5.1 million | 2.41, 2.55, 2.30 | 50.5 million | 5.34, 5.03, 4.72 | **2.09** |

The target is at most 2 for ten times the blocks, so this is a narrow miss. The work is the same to the message; what
grows is the cost of each lookup in a tree that no longer fits any cache, and of copying the nodes that a change
touches. We had guessed that comparing addresses was the trouble, since `memcmp` was a third of the first profile. Both
rows already have that mended. A flat index should close the gap.

**At 10 and 50 billion blocks.** The second row is 3.4 µs for each change of count, or 41 µs for each new block, with 3
million blocks to a supernode. Taking the same factor of 2.1 for the next tenfold, a supernode of 10 million blocks
costs about 60 µs for each new block, and one of 50 million about 100 µs. A night of 20 TB is 300 million new blocks
either way: 5 or 8 CPU hours in all, which is 75 or 125 CPU seconds on each of 240 nodes. That is extrapolated, and
leaves out the network and the verdicts' trip to 12 disks. The index would not yet fit in memory at those sizes: this
run took 13 GB or more.

## A round that aborts

A review found that an abort looked like any other refusal. The coordinator asked twelve times, began the round again at
once, and went on so for ever, with every leader redoing its part. Nothing but the logs showed that collection had
stopped. We have never seen an abort that a test had not arranged.

Now it is a fault of its own, and ends the attempt. The coordinator records it as a failed audit, which the status, the
page and an alert already show, and which has the next attempt audited. It tries again after ten minutes. **No promise
changes:** the epoch stays open as before, and the flag can only stop killing. A flag of its own would have read a
little better, at the price of a change to the map's format and a second alert with the same advice.
