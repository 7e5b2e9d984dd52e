# A second grid answered for the first

*2027-01-05*

**How it showed.** The registry was lost, and 12 new nodes started before the old ones, so a second grid formed. A client
that knew gateways of both was told that its backup did not exist, also after the rebuild.

**Cause.** The same tokens opened both grids, and nobody asked which grid a gateway belonged to.

**Fix.** A token that a grid issues names that grid, under its MAC, so this holds for S3 and for every client of the API.
Another grid answers it with a retryable error. For tokens that name no grid: a coordinator that hears nine nodes of each
of two grids governs neither, unless its own was chosen by a rebuild; nodes that are told so, or are strangers to their
coordinator, close their connections and refuse those tokens; and a process keeps to the first grid that it reaches.

Deriving the grid's id from the authority was rejected: both grids would have one id, and a rebuild would merge them.

**What remains.** A token that names no grid, which is the first administrator's or one made before this fix, is still
answered by the second grid while fewer than nine old nodes are up, or no coordinator has told its nodes since they started,
and for a second or two after a coordinator starts. With only the second grid up, all that this client and the running
machines know is the same as on a new grid's first day. To tell them apart, forming a grid would have to take a further
step, or the client would have to keep state. The guide says to replace those tokens.

**Test.** `two_grids::a_second_grid_that_forms_after_the_registry_is_lost_tells_no_client_that_its_backup_does_not_exist`.

**Cost.** New tokens are 13 characters longer, and are of no use in a grid that is formed anew. Peer protocol 8. Nine nodes
that are added with another grid's disks stop failover, and the tokens that name no grid, until they are stopped.

## Attacked

The client now keeps that state. For a token that names no grid, `gridvault` notes the first grid of the authority that it
reaches, under `$XDG_STATE_HOME`, and passes over the gateways of any other. The same test shows it. That costs a link in
the user's home for each authority, which must be deleted if the grid is formed anew on purpose.

Still open: the same token where there is no note, as on a new machine, without a writable home, at an S3 endpoint that
starts meanwhile, or in another program. Nothing that runs there has ever heard of the first grid.

What held: grids of d86f5c5 and c390f14 list the same tokens, domains and audit log after the upgrade, their revoked tokens
stay revoked, and their command lines work with the new tokens.

## What could still be done

Take a client with no note whose gateways are the new nodes, or names and addresses that they have taken over. It, those
nodes and the coordinator have exactly what they would have on a new grid's first day, when "no such key" is the right
answer. So no rule in any of them can help. The same holds for which grid gets into the note; once the first is back, a
wrong note gives an error that names it, and no wrong answer. Distrusting a grid while some of the given gateways are silent
would miss that case, and would fail in every grid that has lost or replaced nodes. What is left is to form no grid until an
operator says so. That changes how every grid is set up, and has not been done.

A note on the coordinator's machine, that its authority has had a grid, was considered too. It is one more copy of the registry's
existence, and is lost with the machine, or with the state folder that holds both. So the bug would stay for the usual way of
losing a registry in a folder, while each grid that is set up anew on purpose ([569](569-all-drives-are-wiped.md)) would need a further step.
