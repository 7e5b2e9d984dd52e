# Access tokens, tenant domains and the audit log

*2027-01-04*

> **Partly overturned.** An administrator's own domain no longer goes first. A lookup is refused if several domains have
> the key, unless it names a domain ([070](070-key-names-across-tenants.md)).

These were weighed on paper, and only the choices were built.

**Tokens.** There may be 12,000. Reads must go on with no coordinator and no leader, so checking a token may not ask
either. In the map they would weigh about 700 KB on every node's every saved map. As ordinary roots they would need a
block, and an emptied grid would no longer count zero. So a token carries its own rights under a signature, and the map
has only the numbers of those that are revoked, at two or three bytes each. The list, which makes names unique and
numbers the domains, is in the state of the supernode that has the address zero. Making a token does not change the map.
The price: a token's rights cannot be changed, only replaced, and the revoked are never forgotten.

The signing key is derived from the authority's, not drawn with the grid. So the first administrator's configuration
exists before the grid does, and nobody needs a way into a grid that has no tokens yet.

**Keys and domains.**

| Option | For | Against |
|---|---|---|
| Each domain has keys of its own | Nothing at all is shared | An administrator's `ls`, `expire` and `verify` miss the tenants' backups, or name a key and version that several have |
| A key belongs to the first domain that writes it | Simple | The refusal tells that it exists, and names can be squatted |
| One key, whose versions each have a domain | Key and version still name one backup | Domains that use the same key see gaps in its numbers |

We chose the third, and wrote the gap down in `docs/security.md`. An administrator's own domain goes first, or a tenant
could hide the administrator's backup behind one of the same name.

**The log.** A separate record before each deletion would double its cost and need a second supernode to be up. So the
entry is made by the state, from the deletion's own record. Orders go into the map with their entries, because those
that matter most (`forget`, `revoke`) come when no chain can be written. An age limit would let one clock erase the log,
and a plain ring would let a thief flush it, so the token that takes up most is the one that loses entries.

**Found by reading, while writing the limits.**

- On a full grid, a write was refused as `Full` unless its address was stored, and only then checked against its bytes.
  With another domain's address, `Invalid` or `Full` told whether that domain had the block. It has a test now.
- A request was charged for the length of its first message, and could then send a second of 4 MiB.
- A listing was charged 32 KiB, and its unread reply could hold 10 MiB.
- Six connections could take all of a gateway's room for five minutes, and 8,192 silent ones all of its connections.
- Root requests were remembered for two epochs, at up to 10 KiB each, with no bound, and on a full disk too.
