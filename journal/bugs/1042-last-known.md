# 1042. Any surviving log can be read on request

Ends [223](223-restore-needs-a-coordinator-after-one-node-fails.md) and [197](197-restores-stop-when-file-systems-fill.md).

**The problem.** With no leader and no way to begin a term, a key in doubt could not be restored, though its data was whole. The default must
stay an error: the peers look the same whether the last batch was acknowledged or will be void, so either answer is wrong in one of those worlds.

**The cure.** `--last-known` first asks as always. Only if that has no proof does the gateway ask every holder where its log ends, and have the
longest answer. A log that goes past the start of the map's term is read only up to that start, since the rest is void for certain. An empty disk
gives no answer, or it would say that there are no backups. Each holder checks the token against its own map.

**Where the flag goes.**

| Option | Outcome |
|---|---|
| A field of `LookUp`, and one of `List` | Twelve wrappers of the API would pass it on, and S3, `expire` and `put` would each have it within reach. |
| A header for the whole connection | It would cover the names of domains too, but also the lookups of a write on that connection, and the simulator has no headers. |
| Two fields of `List` alone | Chosen. A lookup is a listing that asks one supernode. No write decides by it, and an older gateway ignores the fields and stays strict. |

**Cost.** The names of domains still need proof, so an administrator's `--domain` can exit 75 where that domain's token would not. A gateway
that is cut off answers from the few logs that it reaches, which may be older than another gateway's. The command prints the version and its date.
