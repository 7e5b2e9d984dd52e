# 2162. One alert was missed, and one was false

**Who found it.** An independent test of the operator's tools, with Prometheus.

**How it showed.** Twelve small nodes and two large ones refused backups at "48%", without `NearlyFull`. And
`NoCoordinator` fired for the packaged job of `sync`.

**The cause.** Capacity was the sum of all nodes, though a node takes at most a twelfth of the data. The other rule took
every process that exports `gridvault_ready` for a part of a grid.

**The fix.** One function gives the capacity that can be filled, for the metric, the page and `status`. To alert on the
fullest node was rejected, since it would fire while a grid that has grown rebalances. Both rules on `gridvault_ready`
leave out the jobs of `sync`.

**The tests.** `capacity_leaves_out_a_drained_node_and_what_a_large_one_cannot_fill`, and one in `alerts.test.yml`.
