# 3204. A copied configuration took a node's name

> Undone: the bug is open, and its test is an expected failure. An independent test of this fix, on real processes, replaced six machines of twelve under their
> old names at new addresses. The sixth waited for `node forget`, which demanded `supernode abandon`, which demanded twelve nodes. That is worse than the bug, and
> 0.2.0's way to replace a machine no longer worked. The fix is in 02dd346d.

**Left open by** [2073](2073-a-node-that-is-kept-out-is-ready.md). A machine with a copied `node.toml` registered while the real node restarted. It got the name, the node's
disks counted as gone, and the node was kept out.

**Cause.** Any node got the name of a member that was down.

**Fix.** At another address it must have one of the member's disks, or the member must have been forgotten. The refusal says so, in the node's log.

Giving the name back to whoever has the member's disks lost: once the twin's disks have slots, each would take it from the other.

**Test.** `a_machine_with_other_disks_takes_the_name_of_a_node_that_is_down_only_once_that_is_forgotten`.

**Cost.** A new machine with a dead one's name and a new address waits for `node forget`. At the old address it joins as before.
