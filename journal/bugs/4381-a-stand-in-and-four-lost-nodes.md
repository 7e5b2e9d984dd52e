# 4381. A stand-in, and four lost nodes

**Not mended.** Seed 369 of the random runs failed at 20386733: with all data coded 8+4 and four nodes destroyed, `node forget`
wanted `--accept-data-loss`, though every backup had just been restored. Later commits change that seed's run, so its
passing says nothing of this bug. To replay it, build that commit.

**The cause,** from a trace of each owner's self-survey. Two supernodes had lost their leaders, so only a self-survey could
show that nothing was lost. It needs eight disks that each have a fragment of every block. Seven passed. The eighth had only
the container of the present term. A disk had been sidelined twelve seconds before, and a slot that stays on a sidelined
disk is not copied to its stand-in ([3861](../3861-a-slow-node-stays-out.md)). So the grid counts as settled while two disks share
one slot's fragments, and neither passes alone. That this slot was the sidelined disk's is inferred, and was not traced.

The refusal is on the safe side, and nothing is lost. But the flag that gets past it is one that an operator should never
need for this.

**A cure** lets two holders pass together: the previous owner for its own log, and the stand-in for the containers that
came after. It must also show that the first log reaches the end of its term, since the disk may be an old copy (R8). That
changes a message and the proof of R20, and was not begun.
