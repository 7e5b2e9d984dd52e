# 5751. Growth in half the terms, and splits that do not wait for the whole grid

**Problem.** On separate machines growth ended a term for each slot that moved, and its splits went about one at a time on idle disks
([4162](4162-later-nights-on-separate-machines.md)). Each term makes its supernode's writes wait, and every roll call with them.

**The causes.** Both showed in the model of `placement/tests`, once it began only 20 changes in a turn and two splits, much as the coordinator does.

1. A term may move two slots, but the planner preferred the supernode with the fewest moves. The plan is made anew after each turn, so it almost never had two in one.
2. Beyond 75% of a disk, no split began while *any* move was planned or under way in the grid. Each split makes narrower slots, and so a few more moves.
   Two splits and their moves then took turns, and each turn lasts as long as a rewrite or a copy.

**The cures.** The planner prefers a supernode that has one move already, and a second move may exceed the four that arrive at a disk by two. A split waits only for
the moves that touch one of its own twelve disks.

| A sixth more nodes, in the model | Slots moved | Terms for them | Turns |
|---|--:|--:|--:|
| 240 × 1 disk, 50% full | 550 → 478 | 548 → 268 | 31 → 17 |
| 240 × 1, 88% full | 432 → 432 | 431 → 242 | 35 → 22 |
| 84 × 12, 50% full | 3,120 → 2,880 | 3,012 → 1,817 | 160 → 99 |
| 84 × 12, 88% full | 2,089 → 2,092 | 1,956 → 1,287 | 240 → 110 |

At 50% only the first cure acts. At 84 × 12 and 88%, about half of the 130 turns that are saved are the second's.

**Costs.** More supernodes have two slots on their way at once, so a second slow peer of theirs waits for its stand-in. Two nodes that join together share more of their supernodes.

**Not done.** 152 splits make nearly half of the moves at 84 × 12, and the grid would be level enough without them. But `--slots-per-node` promises those slots. A slower pace
of terms at night was not needed in the simulator.

## At full size, on separate machines

With both cures, growth ended 1,265 terms for about 2,000 moves. But the grid was not settled 180 s after the night, for two more reasons.

- **One new node copied slowly,** so about 45 moves went on for 100 s after the others. Only the first 88 supernodes were candidates for the splits that were lacking, and most
  shared a disk with one of those moves. So one to five splits began in 10 s. Any supernode of the same width will do, so the planner now takes first those that have no disk in a move.
- **The starved nodes deleted their old files at their own pace.** One took over 170 s for 14 GB, and `settled` waited for it. It waits for no node that is down, and now for none
  that is sidelined as starved and is named in no slot.

Neither has run on those machines since. Why that node copied slowly was not traced.
