# 2260. A coordinator that could not govern kept the lease

**Found by** an independent test of the control plane. With the active coordinator's port closed to the nodes, no token could be revoked. With its large
packets lost, one dead node stopped all backups. Two sound coordinators stood by.

**Cause.** A coordinator judged itself only by its own heartbeats, which are small, and go by its own connections.

**Fix.** It also offers the lease while most of the nodes that answer it cannot call it, or have stayed with one outdated map for 5 s. Each node calls it
every 10 s, and reports once that has failed for 3 s. Both times stretch with the grid's latency. The status names no coordinator that most cannot call.

That passed in the simulator, and failed on real processes: with full-size packets dropped, the fences were lost too, so there never was a new map to miss.
So the coordinator also has one node echo 10 KiB every 5 s. If that fails, it asks up to 32, and offers the lease if all fail. An independent test
then dropped the packets to only 5 of 16 nodes. So it also asks while some term has not opened, and four failures are then enough.

A standby could have taken the lease when it kept getting commands. But every command goes to all coordinators, and a lone one would have gone unnoticed.

**Tests.** The first five of `governing.rs`. The fault test has both faults as `unheeded`. **Cost.** One small call from each node to each coordinator in 10 s, beside 20 to 50 heartbeats.
