# 5403. A domain states whose copy it is

## The problem

A harmless change of a contract goes at once from the first site to the second. The other way round, the same change wipes the
contract. Which way is which was guessed from salts (bug 5423).

## Options

| Option | Why not |
|---|---|
| Give the salt as the domain is made | A sync back still gives the first site the other salt |
| Derive the copy's number from its source's salt, which needs no new format | 28 bits can be matched by a thief, and the statement could never change |
| A field among the domain's settings | Those are in the map, and the name is in a log, so it takes two steps. Every node would carry it. |
| **A row beside the twins, written by the record that names the domain** | Chosen |

Only the target's own records make it follow. What the source says, and salts, can only make a sync do less: skip the domain, or ask
for `--domain`. A domain of an earlier release states nothing, so its twins speak for it. If it has none, its first difference
waits, together with the statement. That needs no command of its own.

## The cost

Each older domain without twins needs one acceptance, and one command of its own if a sync back has ever run. So does each domain
after a new first site has been filled from its standby, once its contract changes.

An abandonment of the supernode that keeps the tokens does not salvage the statements, since its new log begins below level 13.
Those domains then count as older ones.
