# 4914. A roll went on after its restarts had cost nodes and disks

Found by two tests of `node roll` on real processes. One lost 13 of 26 disks with exit 0, and the other went on until 11 of 16 nodes were left.

The roll asked only whether the supernodes were whole, and repair made them so again each time. It now remembers every node that it has restarted, and stops if one is down
again, or has fewer working disks than before, for 15 s. `a_rolling_restart_stops_once_a_node_that_it_has_restarted_dies_or_lacks_a_disk` shows both.
