# 2563. An outage silenced its own alerts

**Found by** an independent test of [2555](2555-a-coordinator-that-reached-no-node-kept-the-lease.md). With seven of 12 nodes dead and three coordinators, the alerts for that lapsed or never fired.

**Cause.** A coordinator that misses most nodes offers the lease, so it goes round. A new holder exports no figures of the grid until it has probed every node. Each scrape that
found none began the alerts' waits again.

**Fix.** The four rules for an outage fall back on the last values of four minutes, but only while no coordinator exports any. To keep the lease for longer would delay the
failover from a coordinator that is cut off.

**Test.** "an outage raises its alerts though coordinators keep passing the lease on", in `alerts.test.yml`.

The same test found that the metrics of a coordinator in a minority gave no sign of doubt ([2550](2550-a-minority-with-the-coordinator-called-the-grid-unavailable.md)). They now have
`gridvault_grid_cannot_tell`.
