# 5000. One home for each slot, and one function that admits its owner

**Problem.** 26 reproductions on real processes showed placement giving up the margin of hosts, moving every slot after short
pauses, and stopping backups while there was room ([5010](bugs/5010-four-fragments-on-one-server.md) to
[5014](bugs/5014-the-margin-of-writes-was-too-high.md)). Slots changed hands in seven places, each with its own checks.

## The design

`placement/vacancy.rs` admits every change of owner. No field was added to the map or to any message: a slot's *home* is its
`absent_owner`, or else its `owner`.

| Question | Choice | What lost, and why (by reasoning, unless a figure is given) |
|---|---|---|
| When is three a host a rule? | If the nodes are enough, and the members could hold today's data so | Counting nodes alone: three nodes in a fourth rack of a half-full grid of 60 would be filled at once, and stop backups. The old slack of twice a host's share: a grid gave up a margin that it had, once one server was under an eighth. |
| May a failure exceed it? | Only for an owner that is down, hangs or is cut off. That stand-in makes way as soon as another is admitted. | Also for a slow or full one: that was two of the bugs. |
| Room or an even spread? | Room, for a disk that is over 75% full and 5% heavier than the mean | Always the emptiest disk: over 75%, no grid would keep more than a margin of one rack. |
| A home is back, and is the only spare node | The next term is drafted again with that home recalled, and the draft with the least harm wins | Ending all probations when a node fails: a starved node would get all its slots back. |
| A previous owner of another slot as a stand-in | Before a fourth slot on a host. A stand-in is not filled, so no block has two fragments there. | Only as the twelfth node, as before: on four hosts of four, two restarts in a row crowded a host. |
| A full disk | Stand-ins on disks under 90%, only if the supernode can then write. The planner moves one slot at a time off it. | Stand-ins on any disk, as for a dead one: a stand-in lacks compaction's sources, so a grid that is full all over could free nothing. |
| A repair that cannot end | It leaves backups 1/32 of each disk. The planner moves the slot if another disk has room for it. | Not beginning it: sizes are estimates, and each container that is rebuilt is safer. |
| A grid that is wedged already | A nearly full disk deletes each container that it has passed on | Moving each slot back to whoever has most of it: no survey says who that is. |

`placement/slot_state.rs` gives each slot one state. Health and `moving_slots` derive from it, and so do `settled` and rolls. The
margins still go by the sets of disks that hold each container, which are finer.

## Wrong guesses

- That a plan converges if each move is an improvement. A disk that is short of room gave a slot away beyond the quotas, and got
  another back for balance, for ever. The property test found that in 4 of 330 seeds.
- That a home which has only been on probation may lose its slot to any stand-in. Those had no room for it.
- That a full stand-in should give the slot back to its full home. Each had no room to join, and they took turns once a second.
- That a home may have its slots back as soon as it is not full. It was not full only because its logs had left, and a nearly full
  grid ended hundreds of terms a minute with no writes at all. The room for those logs now counts.
- That a disk which a split has filled needs a stand-in. The split then rewrote the whole slot onto that.
- That stand-ins are free. While blocks are lost each keeps its log, and they filled a grid of small disks. Such a supernode
  keeps the old rule: a slot leaves a full disk only for one with ample room, and for good.

## Costs

- A grid now fills further before it refuses backups: 50 nights and not 48 in one scenario, whose repair then needs five new nodes and not four.
- Four servers hold four times what the smallest does. A grid that gets a small fourth rack while it is nearly empty is spread onto it, and
  is then full when that rack is. The status names the hosts that need room.
- A disk that is not full gets no repair of containers with one fragment to spare in its last 3%, until backups have filled that.
- A supernode with a stand-in is drafted in every step of the coordinator. A sidelined home used to be skipped.
- The night's timetable was not run, since it needs a quiet machine. [4102](4102-where-the-timetables-time-goes.md) has the figures from before.
