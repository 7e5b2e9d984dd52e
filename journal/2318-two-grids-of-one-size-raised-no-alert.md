# 2318. Two grids of one size raised no alert

**Who found it.** A review of tests that had been loosened.

**How it showed.** A grid was formed on a lost registry, with as many new nodes as the old grid had. When the old nodes
came back, the coordinator only logged it.

**Cause.** Nodes that refuse a coordinator counted only if they outnumbered its own. The test had been changed to kill
one node.

**Fix.** A tie counts, unless the map comes from a rebuild. Without that exception, the second grid's nodes stopped the first
after the operator had chosen it. `two_grids.rs` has twelve against twelve again.
