# 1084. Scrubs beside a node that keeps restarting

Ends [815](815-restarts-hold-up-the-mending-of-rot.md).

**Problem.** A node that restarts before it has verified its files always has repairs due, and those hold back every scrub of the
supernode. So rot on the other disks was not found. The test of that passed by the luck of its seed, and each change of schedule
drew again.

**Tried,** against the six seeds of the former expected failure, which allow 30 minutes:

| Change | Result |
|---|---|
| The most overdue scrub goes second among the repairs | Fails: the repair before it lingers, and holds it back |
| It goes first | Five pass. Rot that it had found, when the term ended, then waited behind the restarting node's newest files |
| Containers with more files to verify go first, too | All six passed, and one failed after an unrelated change. A scheduled scrub pays ten times the price, and waited for whole terms behind the logs' checks |
| **It is a task of its own, at a repair's price** | 24 of 24 seeds pass |

**Decision.** While repairs are due, files that a whole pass has left out are verified beside them, one container at a time. Holding
tasks back slot by slot was not built, since every scrub would then compete with every slow repair (R13).

**Cost.** None unless a file has missed a pass, which by default takes over a month. Then one of a leader's three places for tasks goes to it.
