# 4907. An aborted round stopped collection for good

Found with [4904](4904-a-parent-was-stored-without-its-child.md). One tenant's dangling parent aborted every round, and nothing that an operator could do helped.

An ordinary round could pass over the missing child. But if that child were written later, its counted parent would never count it, and it would be collected
under a live root. Recounts already deal with just that, after an abandonment. So a second abort of one round now enters its supernode into the map as a *gap*, and
every rule of the recount goes by gaps. The first abort still only waits, since the fault may be in one leader's memory.

It costs what an abandonment does: that supernode fails roll calls until the broken backups are gone, and the garbage of that moment is kept for 30 days, or until
`gc --free-orphans`. The gaps are a new part of level 13's map.

`a_root_on_a_block_that_was_never_stored_stops_collection_only_for_a_while…` shows it.
