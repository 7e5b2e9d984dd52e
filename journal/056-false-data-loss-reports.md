# False reports of data loss during network partitions

*2027-01-04*

## The problem

In a fault run (2 nodes cut off from 5 others, and 1 more down) every gateway said "unavailable, 283 lost blocks" for
16 s. Nothing was lost, and reads went on. A status added up what each leader called lost, and a leader calls lost
whatever it cannot reach. That is right for R6 and R10, and wrong for an operator. The logs do not say which of two
roads the run took. Stories in `sim/tests/status.rs` reproduce both:

1. The leader cannot reach some formers, or owners, and so counts fewer than 9 holders (166 blocks "lost").
2. The leader reaches everybody, but a stand-in cannot reach the formers that it needs. Its repair fails, and the loss
   is recorded in the chain (155 blocks). I found this one only by reading, after the first was mended.

A gateway had the same fault twice. Cut off from all, it said `unavailable` to any caller but our own client. Cut off
from five peers, with no coordinator to ask, it said so to that client too.

## Options

1. *Make leaders slower to call a block lost.* That changes R6 and R10. Not built.
2. *Let the leader say whom it has not heard, and let the status, which has just heard every node, judge.* Chosen.

For the gateway, a fourth value of `health` would break scripts, and a flag beside `unavailable` would still mislead
those who do not know of it. A plain refusal had been [rejected](052-status-under-overload.md) because
`gridvault status` must answer after a disaster. So there are two calls.

## What it does

- A survey's `lost_blocks` is what it was, and all steering and every offer still go by it. Beside it stand `doubts`: so
  many of those blocks, the holders that did not answer the leader or a repair, and how many of them it would take. Only
  a status reads them.
- If enough of those holders are up, the blocks are `doubtful_blocks`, and the grid is `degraded`, with a margin of 0.
  Otherwise they are lost.
- A recorded loss is in doubt while a former is up that some owner missed when the container was last reexamined, or
  before it has been.
- Before it says `unavailable`, a gateway has three nodes that it hears probe those that it does not.
- If it still hears half of the nodes or fewer, `Status` refuses, retryably. `View` answers, and the client compares
  those as before.

## What is left

A real loss shows as `doubtful_blocks` for as long as a holder that is up stays out of its leader's reach, and a
recorded one until its container is next reexamined, if any former is up. `verify` therefore reads every backup when
there is doubt. Nodes that only the coordinator reaches count as up. A blind coordinator's own page and metrics still
show its view.
