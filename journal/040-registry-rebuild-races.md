# Races in rebuilding a lost registry

*2027-01-04*

> **Mostly overturned.** The reservation, the pledge and the test for a needless rebuild were all replaced by one rule:
> a node accepts only a map that descends from its own ([072](072-registry-rollback-and-split-brain.md)).

**The problem.** A rebuild may miss three nodes. That was safe because a map which only they have cannot open a term:
the other peers never get it. Gossip made that untrue. The guide has the coordinators stopped during a rebuild, which is
just when nodes gossip. So a node that came back in that time could hand round a map that the rebuilt one had left out,
and the peers joined its term. The rebuilt map then named the term before, for which they refuse even to be fenced, and
the supernode took no more writes. It was found by reading, and the story
`a_map_that_a_rebuild_has_missed_does_not_spread_afterwards` showed it.

**Chosen.** The rebuild's last look at each node is also a pledge: while the node keeps that map, it takes only a
rebuilt one from other nodes. All but three have pledged before the swap. The pledge is not durable and need not be,
since a term names mounts, and a node that has restarted has new ones.

**Not chosen,** and not built:

- The rebuild could deliver its map itself. After the swap that only narrows the window. Before the swap it would spread
  a map that may never be committed.
- The coordinator could take a later term back into the map on meeting it. That is a second way to make a map, for a
  rare case.

## Two rebuilds in a row

**This one lost data.** A storm showed two rebuilds arriving at the same generation, and a review asked what could come
of that. If the first rebuilt map reaches only a leader, which is away during the second, both coordinators open a term
of the same number. When that leader returned, the peers took it for their own: it gave an old root for the newest, and
acknowledged a block that no disk held. `sim/tests/terms/rebuilding.rs` has that story, and two in which the supernode
stalled for good.

**Chosen.** A rebuild reserves its generation on the nodes' disks before it uses it, and takes a higher one if any node
has had that one reserved. All but three must record it, so the next rebuild hears of it from at least six. The pledge
now names the version that is being made.

**Not chosen.** Taking the generation from the wall clock passed the same stories with fewer lines. But then a wrong
clock would decide what is true.

With `--force` and most nodes away, a generation can still be used twice. That is part of what forcing risks.

## A coordinator's last map

The review of that fix found one more. The pledge held only against gossip, so a map that a dead coordinator had sent
could still land after the rebuild. The peers joined its term and acknowledged backups, which the rebuilt map then put
out of reach. The pledge now holds against every map.

The price is that a rebuild which stops half way leaves nodes that wait for the next. So it first makes sure that the
registry is not in use. One that is pointed at the wrong registry still stops all failover, until the nodes restart. And
a node that lies about its reservation can block rebuilds for good; nodes are trusted, so we left that.

A third review showed that two rebuilds at once, or one that stops half way with an old registry, could leave nodes
waiting while every later rebuild said that none was needed. We meant to leave that, since it loses nothing, and then
seed 69 ran into it. So a rebuild now goes on whenever some node has reserved a generation above the registry's. That
may replace a map that is in use, which is no worse than losing the registry.

## A last review

**One more way to lose backups.** After a rebuild into the wrong registry, we had told operators to restart the nodes.
The grid then goes on in its old generation, while the stray map outranks all that it does. If the coordinators were
later moved to that registry, a rebuild said that none was needed, the nodes took the stray map, and every term since
was out of reach. Now a registry is current only if its map is of the generation that the nodes have. Going on is always
safe: it is what happens when the registry is lost. The story is
`r8_a_rebuilt_map_that_the_grid_has_gone_on_without_is_not_taken_for_the_newest`.

**The reservation is in the node's report.** So a rebuild that is not needed writes nothing, and one that is picks its
generation in one round. It still gives up if any node answers that the generation was taken. The argument is as before:
all but three record it, and each tells only one rebuild that it was the first.

The coordinator sees the reports too. If more than three nodes have reserved a generation above its map's, pledges may
have been given, so it says what to do and is not ready. It goes on governing, since a reservation is no proof of a
pledge.

**Smaller things.** A node keeps its highest pledge: a late last look of an earlier rebuild could lower it. A node that
claims a generation more than 2^20 above the map's counts as silent, where it used to block every rebuild. Forgotten
nodes get no last look, since no later term names them.

**Not chosen,** and not built:

- A durable pledge would protect even an operator who starts a coordinator on a stray registry without rebuilding. It
  needs a second write to every disk, within the second that a last look has. The guide warns instead.
- Refusing to rebuild while nodes are being probed would catch some wrong registries. But the guide has the coordinators
  stopped, and nodes remember a probe for up to eight seconds.

## A last batch that cannot be read

A disk drops a last batch that has rotted, or else a term could never end if that was the only copy. A read that *fails*
had the same effect, and no cure. Dropping the batch then would be wrong: the error may pass, and may strike all twelve
disks at once, as running out of file handles does. So a disk that is fenced a second time for one term first reads its
last batch, and gives no answer if it cannot. R5 allows any disk not to answer, and a first attempt costs what it did.
The story is `r5_a_term_ends_though_the_only_copy_of_its_last_batch_cannot_be_read`.

## Rebuilds that defeat each other

Seeds 120718 and 121054 failed at 5bea7b1, of some 3,000 fresh ones: seven operators ran the rebuild at once, each again
a second after it had failed, and none ever succeeded. The first to reserve a generation got it, but the last to write
the registry's blank key got the revision, and each needs both. A second round of reserving had probably hidden that,
until we made it one round. Now a key that is already blank is left as it is, so whoever has the generation goes
through. Nothing safe rested on writing it again: if an earlier rebuild's swap lands late, the later one fails, its
nodes keep their pledge, and the next attempt goes on from there. With only that change, both seeds pass at 5bea7b1.

## An order that a rebuild forgot

Seed 127098 failed at 3c91c99, one of some 5,000. Two rebuilds met. One stored its map, and the nodes had pledged
themselves to the other. The coordinator took a `drain` into the stored map and said yes; no node would have that map,
and the next rebuild went by the nodes' own. The operator waited for ever for a drain that nobody knew of.

An order is now answered once more than three nodes report a map that has it, so it also survives the loss of the
registry. That costs it a heartbeat. Our first version never answered otherwise, which refused orders in any grid whose
maps do not get round, though the registry had them; a story said so. Now it waits 2 s, and then stays silent only if
the nodes are waiting for a rebuild. The seed passes now, but takes another course, so its story is the evidence.
