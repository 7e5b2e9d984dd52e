# Simulating access control, retention locks and hostile clients

*2027-01-05*

**The problem.** At 5139007 every simulated call went to the gateway behind its guard, as an administrator of the one
shared domain. So no seed could notice a broken role, prefix, lock, condition or domain. The kind of plan also followed
the seed's range: whoever ran fresh seeds above 2,000,000 never saw a split by size.

## Themes

| Option | Why not, or why |
|---|---|
| The seed modulo a number of kinds | Kinds never meet, and growth under hostile clients is where a surprise is likely. |
| Everything in every seed | One fault hides another, as [before](017-deterministic-simulation.md). |
| **Each theme drawn on its own** | Chosen. Any range has all of them, alone and together, and a new one is one variant and one function. |

The test ran 600 ordinary, 100 growth and 120 strain seeds. It now runs 900, of which at 4c9aff6 156 had growth and 149
strain. Tenants and attackers are added to a plan's users and take nothing from it.

The test also finds every `mark` in the source, and requires a seed to reach it unless a story asserts it. A list kept
by hand had fallen five behind. Requiring the seeds to reach all would not do: "a checkpoint that is too scarce to drop"
was reached by 2 of the 900, and so would come and go with every change to the code.

## One model for conditions, locks and domains

The old check of linearizability relied on a key's state following from the *set* of its writes. Conditions and
amendments end that. Separate checks for each promise (a locked root is still there; two conditional puts do not both
win) were the other option, but each needs its own reasoning about requests that were never answered. So the search now
carries a model of the key, and a refusal is a read of it.

- **Time.** A deletion that was never answered may take effect at any later time, which would excuse the loss of any
  locked version. But it must come before the next answer that the order has not yet placed, and that answer's time
  bounds the clock by which the lock was judged. Once five nodes have had wrong clocks, nothing is promised or checked
  about when a lock ends.
- **Versions that nobody saw** can explain a conflict, so an unanswered put may take the next number that no other has.
- **Left loose:** a deletion may be refused for a lock that has run out, since the leader does that when a lock arrives
  between its look and its record. That locks do end is checked once, at the end of the run.

## Does it see anything?

Rules were broken one at a time at b5ea4fe, and the same 18 seeds with tenants run. None fails unbroken.

| Broken | Seeds that fail |
|---|---|
| Conditions are ignored | 10 |
| An `append` token may retire | 8 |
| Locks are ignored | 6 |
| The guard ignores revocations | 6 |
| A deletion of several versions is not logged | 5 |
| A lock can be shortened | 3 |
| A deletion reaches into other domains | 3 |
| Holds are ignored | 1 |
| Another domain's receipt is accepted | 4 of 10 hostile seeds |

**It found one fault,** in 3 of the first 35 hostile seeds. Answers were remembered by key and request id alone, so a
token that sent another's id was handed that one's root, across domains, or could decide its answer by coming first. Our
client's ids cannot be guessed, but another client's might be. Ids now belong to their token. The attack itself was
wrong at first: when it took the same id twice, it rightly got its own first answer.

Not checked: that a revocation in mid-storm survives a lost registry, and that leaders refuse a revoked token which a
gateway has let through. Admission and the limits of gRPC are outside the simulator.
