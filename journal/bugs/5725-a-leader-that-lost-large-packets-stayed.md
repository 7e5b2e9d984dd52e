# 5725. A leader that lost large packets stayed

**Who found it.** A test of the core on real processes, with a switch port that drops full-size packets.

**How it showed.** A backup whose data went to that leader gave up after 90 s, while the status said `healthy`.

**The cause.** Only a peer that keeps a batch waiting counted as stuck. A write that never reaches its leader begins no batch, and heartbeats are small.

**The fix.** The coordinator already had nodes echo 10 KiB, to test its own link. It now tests the nodes too, up to 32 every 5 s, or one in an idle grid. A node
that echoes an empty message and no large one, twice in a row, is slow, unless over three do. The second try has 20 s: with 3 s, a scenario's leader was replaced because a checkpoint had filled its link. Having gateways report their timeouts would need a new field, and a way to tell whose link is at fault.

**Limits.** Each 32 nodes add 5 s to the time that this may take. A link that loses large packets from other nodes, but none from the coordinator, is still found only through a batch.

**The test** is `a_leader_that_gets_no_large_message_is_replaced_though_no_batch_waits`.
