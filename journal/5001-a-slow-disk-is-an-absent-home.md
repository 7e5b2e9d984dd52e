# 5001. A slow disk is an absent home

**Problem.** [3861](3861-a-slow-node-stays-out.md) kept a slow disk out for an hour, and *parked* its slots: two disks shared each,
and that counted as whole. Ten reproductions came from readers of the map that disagreed about that state
([5012](bugs/5012-a-parked-slot-counted-and-nobody-read-it.md)).

| Option | A false verdict costs | A disk that stays slow costs |
|---|---|---|
| Parking, as before | An hour in a state with its own exceptions | Two terms an hour |
| Out for an hour, and rebuilt after `rebuild_after` | A copy of the whole disk, and another back | One rebuild |
| Back with all slots after each probation | What was written in 32 s | All its terms twice in every minute, which is what 3861 cured |
| **Back in doubling steps after its probation, and out for longer after each relapse** | What was written in 32 to 80 s | Up to five trials with one slot, and then one rebuild |

The last needs no new field. The time out is the distance from the disk's date in `absent_since_ms` to its relapse, so it doubles, and
outlasts a coordinator. A disk that has all its slots back stays in `sidelined` for two more minutes, only to keep that date.

Once its slots have been rebuilt, a trial costs a copy. So the hour remains for that case.

**Costs.** The grid is `degraded`, and not settled, while a disk is sidelined. A starved node is tried five times in its first ten minutes,
where it was tried once an hour, and each trial can stall the supernodes that it has been given for about a second. The leader of each of its
supernodes reads 32 KiB from it in each survey.

## The tests that demanded parking

| Was | Is |
|---|---|
| A sidelined disk keeps its fragments, and the grid is settled | It has its slots back in steps, no home changes, and the grid is not settled before |
| One slot after an hour; another hour after a relapse | At most five trials, and a rebuild after `rebuild_after`, across changes of coordinator |
| No term ends for five minutes after nodes have starved, or one has been stuck | The same, from the rebuild on |
| A straggler has its slot back after an hour, and not before | It has it back once it is well |
| A settled grid may have files on a sidelined disk | It has files only on owners |
