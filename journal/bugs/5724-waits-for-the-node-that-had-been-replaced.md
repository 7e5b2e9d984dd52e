# 5724. Waits for the node that had been replaced

**Who found it.** A trace of the slowest writes of the simulated night, with 240 nodes of one disk, and reading the code for the same mistake.

**How it showed.** Some writes took 3.2 s, of which 2.6 s came after their supernode's new term had opened.

| Who waited | For what | The fix |
|---|---|---|
| A write of a block that is stored | The old leader had its disks attest. Eleven said that the term had ended, and it waited for the twelfth. Those who had come meanwhile then did the same. With a frozen node, each wait is up to 8 s. | It stops at the first such answer, and the write goes to the next term. |
| A lookup | The old leader's confirmation, likewise, for 2 s times up to eight | It stops once nine cannot confirm. |
| A new term's first survey, and so every commit | The inventory of a replaced stand-in, for 0.3 s and the grid's latency | It asks no holder that the coordinator calls late or down, unless the others have too little. |
| Large writes, on most disks of the grid | They gave way to the failover, and for up to 2 s after it. The grace went by the longest recent wait for a commit, which any pause raises. | They give way for at most 16 typical commits, and the grace is at most 1 s. |

**The tests** are `a_write_of_a_stored_block_waits_for_no_silent_peer_of_a_term_that_has_ended`, `a_new_term_does_not_wait_for_the_inventory_of_the_frozen_node_that_it_replaces`
and `a_disk_whose_commits_are_short_holds_large_writes_back_only_briefly`. The lookup has none of its own.
