# 603. Nodes that could not call stalled writes again and again

**How it showed.** In the fault test, two nodes could be called and could call nobody, and a third was down. Writes to some
supernodes were refused for all of the 36 s that this lasted.

**Cause.** Such a node answers heartbeats and pings, and is a good peer until it has to fetch a log. Then it is found stuck
after 6 s or more, and replaced. Its probation was over 2 s later, so it got its slots back, had to fetch their logs, and
was stuck again.

**Fix.** While a disk is on probation for having been stuck, its node is asked to ping three others. The probation lasts
while it hears none of them.

**Test.** `nodes_that_cannot_call_get_no_slots_back_that_they_could_not_catch_up_with`, in `tools/sim/tests/silence.rs`. The
simulator had no such fault: its one-way cuts lose replies too. The random runs still lack it.

**Cost.** Twelve pings a second from such a node. Each of them can still stall writes once, until it is found stuck.
