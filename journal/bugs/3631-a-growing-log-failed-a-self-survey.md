# 3631 A growing log failed a self-survey

**How it showed.** Seed 66 of the random runs, at bc8dc5fd. Four nodes of an 8+4 grid were destroyed, and the power was cut. The
fourth `node forget` was refused with "that could lose data", though nothing was lost.

**The cause.** Three nodes had been forgotten, so a term was open, and rounds were writing to its log. The eight owners that had
the data had yet to verify it for their leader, so `forget` needed a self-survey. All eight passed. But the coordinator compares
the ends of their logs with each other, and with the last acknowledged batch, and each of those is read at another moment. A log
that had only been read early counted as behind, and that refusal was final. The code is that of 9d180e52: other changes only
moved the seed's schedule onto it.

**A wrong guess.** The message's "0 of 12" suggested the margin's new rule on last batches. `forget` does not use that rule.

**The cure.** If eight slots have passed while their term takes writes, logs that disagree are no verdict, and the command is told
to try again. That permits no `forget` that was refused before. It ends at the latest when the owners have verified their files,
since the leader's survey then suffices.

**Not built:** to ignore the logs' ends in an open term. The coordinator knows that it is open only from a report, which may be old.

**The test** is only that seed, whose schedule the next change of a message will move. The race has no scenario yet.
