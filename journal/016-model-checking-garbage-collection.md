# Model checking of garbage collection on the real code

*2027-01-04*

## The problem

R14 to R17 had been checked on a model, which assumes a correctly computed round. The code differs from it: rounds go
level by level with no attempt numbers, the kill list is derived at the advance, and roots keep a table of changes
rather than a flag. The simulator reaches the races, but a seed costs over a second and proves nothing about the rest.

## The test

`crates/protocol/tests/collection.rs` drives `State` and `Round` with no nodes around them. Supernodes advance when they
please, and clients keep every receipt. Each verdict is compared with a mark-and-sweep of roots and touches that the
test records by itself. No root or honoured receipt may name an incomplete tree, and five idle rounds must leave exactly
what the roots reach. Times are from a busy machine, in the test profile, as of c466340.

| Search | Size | Time |
|---|---|---|
| Every order of steps: a leaf, its parent and a key | 92,611 states | 6 s |
| Seeded: up to 10 blocks and 5 supernodes, with splits in rounds and verdicts, new leaders, checkpoints, rewrites | 20,000 seeds (1,000 by default) | 30 s |
| Every order, three blocks in a chain, and in a diamond (`--ignored`) | 8,573,538 and 8,615,713 states | 16 to 20 min |
| The same with a shared leaf | stopped unfinished, with no failure | 20 min |

None found a fault in `State` or `Round`. The first version answered a write or a renewal of a hit without a touch, as a
leader does. It finished all three shapes (1.1 to 1.7 million states each) in 215 s. But in a race a leader makes the
record all the same, so now both do, and the three searches together take 12 GB.

## Breaking the rules

`scripts/mutate` applies each patch in `scripts/mutations` to a scratch copy. The first seven are the model's mistakes.
All seven live in pure code, so nothing had to move out of the leader.

| Mistake | Rule | Caught by |
|---|---|---|
| Kill one epoch after condemning | R16 | An honoured receipt names an incomplete tree |
| Accept receipts two epochs old | R14 | A live root reaches a collected block |
| Offer a condemned leaf without a touch | R15 | An honoured receipt names an incomplete tree |
| Touch a condemned pointer block without receipts | R15 | An honoured receipt names an incomplete tree |
| A touch does not make a block wanted | R16 | The verdict is not that of a mark-and-sweep |
| Kill a block that was touched during the round | R17 | An honoured receipt names an incomplete tree |
| Revival does not cascade | R16 | The verdict is not that of a mark-and-sweep |
| Abandoned uploads are not looked at | R16 | The verdict is not that of a mark-and-sweep |
| A split drops the pending verdict | R3 | A later round meets a negative count |
| Part of a verdict counts | R18 | The verdict is not that of a mark-and-sweep |

## What was wrong around it

As with the design's first draft, every fault lay around the modelled core and none in it.

- **An acknowledged block was destroyed by an outage that passed.** Its leader and two peers died before a later batch
  confirmed it, and a fourth before the next leader looked. Unreadable, it was taken for never acknowledged: the formers
  were dropped, and deleted their fragments on their return. Unconfirmed blocks now count as lost while more than three
  slots have a silent former, and a former that returns brings on another look. A story reproduces it.
- **A drained node could become a stand-in of last resort**, just as its operator, told that it could go, destroyed it.
- A file filled while a block was damaged has a hole, yet counted as checked in later terms, when that block might have
  been found whole by a stand-in.
- A supernode was healthy before its unconfirmed blocks had been looked at.
- A rewrite whose record was refused kept its container pinned for the whole term, and a late fence left a promise that
  nothing swept.
- Half an audit, left by a coordinator that died, made the next one's unaudited round "disagree".
- A scrub held its container's lock while it waited for its budget, which any other repair can deny it.

## Still open

- With three formers away and a fourth fragment rotten, an acknowledged but unconfirmed block cannot be told from one
  that was never acknowledged. It is known to be lost only once a round has counted a pointer to it.
- An owner's unverified copy is checked before a former is dropped only if that former answers.
- A lost block spoils health and stops pointer hits until it is killed, even if nothing points at it.
- Live lost blocks in 16 inherited containers stop a sibling's rewrites for good.
