# Where the night's stalls came from

**Problem.** In the timetable, backups stalled for 38 to 85 s, and nobody knew why ([3550](3550-a-night-on-emulated-hard-disks.md)).

**Method.** A trial on 11 cores of a busy machine: `scripts/bench/night timetable --nodes 24 --disk 768 --full 40 --clients 48
--size 1024 --seconds 80 --rate 48`. A temporary patch logged every call of over 0.5 s, in clients and in nodes. **Each figure is
one run.** The four bad nodes are in twice the share of supernodes that they are at full size, and the faults are three times as close.

## What the traces showed

Nearly all long stalls are at the end of a backup. Most backups are one wave, so their reading never waits, and their commit does.

| Cause | Seen | Cure |
|---|---|---|
| A starved node was found late, and was busy even without slots: as a gateway, as a source for reads, and for its own rebuild. | Verdicts after 4.2 and 7.5 s. Then it was found down 13 times, and 219 of 550 backups stalled for over 5 s. | [3861](3861-a-slow-node-stays-out.md) |
| When a leader fails, its last batch is in doubt until its container has been checked. That supernode fails each roll call meanwhile, so **every commit walks its whole tree,** and those reads slow the check. | The check took 9 s, and walks up to 24 s. | A commit goes on taking roll calls, and each supernode need pass only one. Unless a loss is known or a supernode is down, the walk begins only after about as long as it would take, 4 s at most. |
| A term's first survey waited for the very node that had just been replaced, and roll calls wait for that survey. | 1.3 to 2.9 s from the opening to the survey | If the owners have enough, it leaves out an absent owner that is late with a ping. |
| A fence waited for a leader that was found slow just after it began. A peer that was found slow meanwhile was kept. | One supernode took 3.3 s more, and another term. | Both go by the newest verdicts. |
| After growth, leaders moved to the new nodes, though some node had to lead two in any case. | 2 or 3 terms, and 8 by arithmetic at full size | A leader moves only from a node that leads more than some node must. |
| Checkpoints and fills took all of the arms, at the end of `gc` and during growth. | Appends took up to 3 s, and a commit is five in a row. | Not here: that is the budget of a disk's time. |

A leader also answers `Stalled` for new blocks while up to three peers have kept its batch waiting for 0.7 s, and clients then
choose other homes. Its gain was not measured. It must be small here: a write that has been sent cannot go round, nor can a root.

**Not built:** letting a supernode pass the roll while its last batch is in doubt. If that batch was acknowledged, it is as good as any
other, and if not, no receipt names it. But a failed read of such a block quarantines nothing, so R10 would need a new rule.

## Figures

| | Before, at a rate of 59 for 60 s | Sidelining | And the quicker terms |
|---|--:|--:|--:|
| From starving to the two verdicts, s | 4.2, 7.5 | about 3.5, 4 | 1.5, 3.1 |
| Longest stall, s | 37 | 35 | 21 |
| The freeze until the roll passes, s | | 12 | 4.5 |
| MB/s a disk in the 10 s after the freeze | | 4 | 44 |
| Terms ended, where 70 may | 73 | 75 | 73 |
| Moves still planned at the end | 28 | 0 | 0 |
| Settled | Not waited for | After 3 s | After 4 s |

The last two columns have the same detector, so their first row shows the noise. In the second of them the end of `gc` fell on the
freeze, and in the third it came 8 s later, which flatters the two rows on the freeze. Both still miss three marks, in the seconds in which
background work fills the arms. A stand-in that is killed or frozen later costs a term that the mark does not allow for, four in this trial.
