# 1240. A failed read is kept by the owners until the map has it

Closes the hole that [1081](1081-lost-is-said-once-the-grid-has-taken-it-in.md) lists as its second cost.

**Problem.** Between a failed read and its note in the map, only the memory of two nodes knew of the rot. Without a coordinator that
time has no end. In the simulator: kill the coordinators, spoil four fragments, read, cut the power of all peers, bring everything
back. The lost block was a hit again. Writing that scenario showed a second case: a gateway that reaches neither the leader nor a
coordinator kept the news to itself, while other gateways went on giving hits.

| Option | Why not |
|---|---|
| The gateway's and the leader's node save what they report | Both may stay away, and two failures are within the promise. |
| A new leader distrusts every container until it is verified | Each failover would read the whole supernode before it gave a hit. |
| Marks that leaders read in surveys and attestations, and lift, as in 0.1.0 | Those were three of the channels that 1081 removed. |
| **Marks that only feed the heartbeat** | Chosen |

The gateway sends `MarkFailedReads` to the 12 owners before it answers its client, and a leader does so when repair finds a loss that it
cannot record. An owner makes an empty file, reports it until the map has a note, and deletes it. The code for all but the first step was
there already, for the marks of old disks. A leader still learns from two sources only, a reader and the map, and a block has no new state.
No new term can miss a mark: it takes a coordinator, which has a report from each owner that it names. An owner passes the read on to
the leader if the gateway could not.

**Cost.** The first failed read of a container costs 12 small commits and 12 deletions. Its error comes up to a second later while an
owner is silent.

**No cure exists** if no owner's disk can write and every node that was told restarts, or if the gateway dies before it has told
anybody. Its client was then told nothing but to try again.

**Tests.** The last two of `tools/sim/tests/terms/quarantine.rs`.
