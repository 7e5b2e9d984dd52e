# 1280. A domain's settings are in the map

## The problem

A quota is checked by every gateway, and a policy or a demanded lock by every leader. There may be 12,000 domains, and
the one setting that a domain had, its placement, was in a part of the map that every delta carries whole.

## Options

| Where | Verdict |
|---|---|
| In the token | It could not be changed. |
| In the chain that has the tokens, cached by the nodes | Every backup would depend on that one supernode after a restart, and each cache needs a rule for its age. |
| In the map, beside the placements | An estimated 500 KB in each delta, to each node, at each failover. |
| In the map, as a persistent tree of which a delta has only what changed | Chosen. Nodes already save the map, and a rebuilt registry gets it back from them. |

A command names changes, not the whole settings, so two administrators who set different things do not undo each other.
It takes a ticket as other settings do. All settings together may take 8 MiB.

## What it costs

The registry stores the whole map at each change, so the settings are encoded and compressed each time. If two branches
of a registry are merged, the settings are those of the branch that most nodes followed.
