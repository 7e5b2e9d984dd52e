# 1043. One silent name server of two stopped the grid

**How it showed.** With 14 nodes up and the first of two name servers silent, the grid was `unavailable` 70 s later, in 3 runs of 3. The resolver
waits 5 s before it asks the second server. Every lookup lay inside a timeout for connecting of 1 to 1.5 s, and was thrown away with it.

**Options.**

| Option | Outcome |
|---|---|
| Longer timeouts | Every failover would take as much longer. |
| Only take the lookup out of the timeout | Idle links close after 30 s. Each new one would wait 5 s, and its node would be taken for dead. |
| A resolver library that asks all servers at once | It passes by the system's other sources of names, such as sssd and mDNS. |
| Keep each name's last addresses | Chosen, in `os/names.rs`, for nodes, coordinators, etcd and clients alike. |

Each new connection still begins a lookup, and uses its answer if that comes within 100 ms. So a changed address is followed at once, and there is
no time to live to get wrong. A name has one lookup under way at a time, which goes on if its caller gives up.

**Cost.** A process waits the resolver's full time for a name that it has never found, so a client's first call takes 5 s then. A client no longer
leaves a gateway after 1.5 s because its name is slow. A name that has been deleted keeps its last addresses until the process ends.

**Test.** `tools/name-servers/test-first-is-down.py`, which the tests run with etcd and a restart of the coordinator.
