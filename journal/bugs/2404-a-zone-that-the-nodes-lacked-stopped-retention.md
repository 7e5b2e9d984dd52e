# 2404. A zone that the nodes lacked stopped all retention

**Found by** an independent test of policies, on real processes.

**How it showed.** One tenant's policy named `US/Eastern`, which the servers' tzdata lacked. No tenant's versions expired any more.

**Cause.** The name was checked in the bundled database, and looked up in the machine's. One failure ended a supernode's pass.

**Fix.** The bundled database serves the names that the machine lacks, and a series that cannot be judged fails alone. Using only
the bundled one lost: a change of a country's rules would need a new release.

**Test.** `a_policy_is_applied_though_the_nodes_machines_lack_its_zone`.
