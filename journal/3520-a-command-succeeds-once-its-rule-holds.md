# 3520. A command succeeds only once its rule holds

**The problem.** Two known issues had one cause: a command exited 0 while some node could still act by the old rule. After
`domain set --require-secret`, a gateway that was cut off stored plain leaves ([2304](2304-a-domains-rule-was-acknowledged-before-it-was-in-force.md)).
After `domain rm`, a request that had been held up made a version ([2453](bugs/2453-a-copy-landed-in-a-removed-domain.md)).

Reading the other commands found more of the kind, and each now has a scenario. A lock, a quota and a revocation were acknowledged while a *leader* was out of
the gateway's reach and lacked the map. The comment said that such a node "leads no supernode for long", which is false while the coordinator hears it. A gateway with an old map
also stored blocks past a new quota, and could take a ticket to delete by an old policy.

**Options.**

| Rule | Why, or why not |
|---|---|
| Every node must have the map | The simplest, but one dead node of a thousand would fail every `domain set` and `token revoke`. |
| Peers refuse batches of a leader with an older map | One informed peer would do. But a leader that is a millisecond late is common, and each refusal would end a term. |
| Requests carry their map's version, and leaders know when the rules last changed | Each change would bounce every domain's writes, or the map would need a version for each domain. |
| **Every leader must have the map, and leaders judge by their own** | Chosen. A dead leader is replaced within a second, and a term that lacks a peer takes no writes, so neither holds a command up. |

Leaders already judged tokens, locks and plain roots. For what only gateways check, a write now states the quota and the rule on secrets that it was checked by, and a leader
whose map says otherwise turns it away. A displacement gets no ticket from a leader with a newer map.

`--require-secret` alone waits for every node. A leader that has been replaced without knowing it still appends to its own disk, and a ninth of a plain block there is a leak.

**Removal.** The map lists removed domains, and the sequencer checks that as it forms a batch, since a request may wait for seconds between its arrival and its batch. The gateway then has
every leader commit an empty batch, looks again whether the domain is empty, and gives up the name last. So an interrupted removal can always be repeated. `NameDomain` takes a domain off the
list before it names it, for the same reason. The list is not merged when two branches of the map meet: a lost entry reopens a domain that has no name, and a revived one would close one in use.

Voiding the domain's tickets would have needed no list. But a ticket dies with its term, so every failover would have failed an administrator's backup.

**Deleted:** the gateway's question about the domain's name for each of an administrator's roots, and the second sweep.

**Costs.** With a leader out of reach and no failover, as in a stopped supernode, `domain set` and `token revoke` exit 75, though the rule holds wherever it has arrived. Each retry is one
more entry in the audit log. Writes in flight are sent again once when their domain's quota changes. Two scenarios of revocation had demanded an acknowledgement with the leader cut off, and now
demand the opposite.

**Tests.** `tools/sim/tests/tokens/rules.rs`, and `a_secret_is_not_said_to_be_required_while_a_node_is_down` on real processes.
