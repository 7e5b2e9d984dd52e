# 1301. Rounds recount while blocks are missing

An [abandoned supernode](1300-abandoning-a-supernode.md) breaks reference counting twice. The references that it held are
never taken back, so what they point at would stay for ever. And references into it now point at nothing, which aborts every
round. To ignore those is wrong: a block that is written again would start at zero, and be collected under its old parents.

| Option | Verdict |
|---|---|
| An *absent* entry, with a count, for each missing block; one recount | Rounds stay cheap. But an entry without a location is a new case for the sums, containers, checkpoints, splits, surveys and the recovery tool. |
| Go on incrementally, and never condemn in that supernode | Pins every tree whose top lies there. And the interrupted round has been concluded by some supernodes only, so its counts do not add up. |
| **Every round marks from the roots, until nothing is missing** | Chosen. It is the audit, and one more step that adopts its counts. The index has no new state. |

The cost is an audit in every epoch, for as long as a broken version is kept, instead of one a week. [380](bugs/380-time-outs-at-full-size.md)
estimates an audit at hours on a full grid; an epoch then simply lasts longer. That has not been measured.

## The interrupted round

Some supernodes may have logged its result already. The round is run again under a new id, so that no leader pulls what was
computed before. Each block ends up with the old run's value or the new one's. Both spare all that is live, and the next
recount ignores them. The simulator's oracle is lenient in that one round, and exact in all others.

A block that is healed during a round is treated as missing until the next, or a replay would send other changes (R18).

## Why nothing is killed for three rounds

A condemned pointer block that is renewed protects its subtree only by its own touch. A receipt that is derived from it is
good for the child. If the parent's supernode is then abandoned, the touch is gone, the child is killed on time, and a root
can still be written on it. The commit check does not notice, since the child's supernode is sound. So no kill follows a
round until all receipts from before have been counted. A scenario shows it.

## Why three clean rounds

A broken pointer block that round *e* counts is still a hit in *e + 1*. That receipt can be used in *e + 2*, and round
*e + 3* meets the missing block again.

## Orphans

What those first three rounds would condemn gets the epoch 2⁶⁴ − 1, which no kill reaches. After 30 days one more recount
gives it a real one. The 30 days go by the guarded time: at first they went by the coordinator's clock, which one wrong clock
could cut short.

The recount cannot tell a lost backup's blocks from those of one that was deleted just before. The command therefore runs
the rounds at once, as `gc` does, so that deletions after it returns are ordinary. An orphan that has too few fragments
counts as lost in the status, which is also what lets a returning disk repair it.
