# 4904. A parent was stored without its child

Found by two tests of the gRPC API on real processes, with a client that sends what ours never does. A root on such a parent was acknowledged and
could not be restored, and collection then stopped in the whole grid.

A parent needs no receipt for a child that comes earlier in its write. The gateway judged that by the copy that was sent, but a batch keeps the
*first* copy of a block, from whichever write. That copy could have expired receipts, so that nothing was stored. Or its empty data could be a
zstd frame, so that it had fragments, which a failover may lose.

Two cures were proposed, one for each way: refuse a whole proposal with an expired item, and store all empty data raw. The second leaves copies that are
stored already, and those that an older gateway has coded. Taking the shortcut out would cost a batch for each level of every tree.

Instead the batch checks what it will log. An expired copy takes no place in it. A parent is added only if the kept copy of each such child is sound, or has no
fragments. Otherwise the write's earlier blocks are stored, and the gateway's next attempt finds the child as a hit. It costs one lookup for each such child, and no batch for our own client.

Tests: `r1_a_copy_that_has_expired…`, `r1_no_parent_outlasts…` and `r1_a_parent_follows…` in `terms/one_batch.rs`.
