# 4131. Busy disks were read only to show that they work

**Problem.** In the night's timetable, reads of no bytes took 1.0 to 1.6 of a GB's 10 arm seconds, in 120 to 200 seeks. A night without faults has none. They are the
uncached reads of a disk's identity, by which it shows that it works (R10). Roll calls ration theirs. Two other askers did not, so a disk could read without a pause:

| Who asks | When | Now, on a hard disk that backups keep busy |
|---|---|---|
| A leader that vouches for blocks | For a write of a stored block, and for each commit or hit in a supernode that the roll call leaves unproven | The next sync answers, if a read has worked in the last 5 s. That is a roll call's evidence. |
| A leader that releases a previous owner's files | After each rewrite, for each disk that has left a slot | Still a read that begins after the question, but all askers share two a second. |

An idle disk and an SSD read at once as before, and so does any disk before a node is given up. *Busy* means that clients wait for the disk a fifth of the time. A lone client
that is slowed by waiting for a sync so ends its own waiting.

**Rejected:** to hope for a sync only while a commit is waiting. That costs no latency, but by arithmetic saves under half of the reads.
