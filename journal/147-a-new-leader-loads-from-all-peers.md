# A new leader loads its checkpoint from all its peers

*2027-01-05*

## The problem

Writes to a supernode wait until its new leader has the whole index in memory. That is 55 bytes a block, read from one
disk. Every failover had been timed with the disks in memory, where this takes a fraction of a second. With each node's
reads held to 150 MB/s and a cold cache, killing the leader of 12 million blocks stopped writes for 4.8 s. A supernode
that is about to split has nearly three times as many. This happens in a grid of any size, so of all the costs in
[scale.md](../docs/scale.md#what-grows-with-the-grid) it came first.

## Options

1. *A standby leader that keeps the index in memory.* It doubles the largest use of a node's memory.
2. *Serve while loading.* A write needs only the pages that it touches. But every reader of the state would have to be
   ready to wait for a page, and a state would no longer be a plain value.
3. *A twelfth from each peer.* A slow or dead peer then needs a timeout and a second attempt, and on a slow network
   this is worse than reading alone.
4. *The leader reads from the front, and its peers send from the back.* Chosen, and the only one built.

In the fourth, each takes the next part when it is done with its last, so the work divides itself by the speeds of disks
and links. The leader never waits for a peer: when it comes to a part that has not arrived, it reads it. So there is no
timer, and no retry. A checkpoint of up to 8 parts, or 32 MiB, is all begun by the leader at once, and costs no call.

## Why R3 still holds

A run's id names the same bytes on every disk, and the leader takes the list of runs and their directories from its own.
A peer's pages pass the same checksums as the leader's would. A peer that lacks the run, has a part of it, or sends a
corrupt page just stops helping. One thing is lost: loading used to read all the leader's own entries, and so found rot in
them. That is now left to the scrub, as it always was on the other eleven disks.

## What it gained

The longest that a client waited for a write and a query when the leader of 12 million blocks was killed. 16 processes
on one busy machine, with the grid of `scripts/bench/many-blocks` on the throttled loop device of
`scripts/bench/hard-disks`, limited in bytes only. Old and new took turns.

| | Before (e43f0f63) | After |
|---|---|---|
| Cold cache, 150 MB/s a node | 4.75, 4.83, 4.86 s | 1.95, 1.76, 2.06 s |
| All in the page cache | 1.03, 1.08, 0.94 s | 1.23, 0.98, 1.10 s |

The network here was loopback. At 10 Gbit/s those 660 MB take half a second, and at 1 Gbit/s the peers can at best
halve the time. While it loads, the leader fills its link.
