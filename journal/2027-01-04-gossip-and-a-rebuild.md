# Gossip and a rebuilt registry

**The problem.** A rebuild may miss three nodes. That was safe because a map which only they have cannot open a term: the
other peers never get it. Gossip made that untrue. The guide has the coordinators stopped during a rebuild, which is just
when nodes gossip. So a node that came back in that time could hand round a map that the rebuilt one had left out, and the
peers joined its term. The rebuilt map then named the term before, for which they refuse even to be fenced, and the
supernode took no more writes. It was found by reading, and the story
`a_map_that_a_rebuild_has_missed_does_not_spread_afterwards` showed it.

**Chosen.** The rebuild's last look at each node is also a pledge: while the node keeps that map, it takes only a rebuilt
one from other nodes. All but three have pledged before the swap. The pledge is not durable and need not be, since a term
names mounts, and a node that has restarted has new ones.

**Not chosen,** and not built:

- The rebuild could deliver its map itself. After the swap that only narrows the window. Before the swap it would spread a
  map that may never be committed.
- The coordinator could take a later term back into the map on meeting it. That is a second way to make a map, for a rare case.
