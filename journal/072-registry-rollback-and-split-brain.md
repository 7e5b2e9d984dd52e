# Registry rollback and split brain

*2027-01-05*

**The problem.** At 5139007 a node took any map with a higher version. An outside review restored etcd twice, on either
side of a rebuild: the nodes took the rebuilt map, which lacked every term since, and no backup could be read. The next
rebuild went by the same highest version, and mended nothing. After one old snapshot the coordinator rightly stopped,
but `status` said healthy and settled. [Five earlier fixes](040-registry-rebuild-races.md) had each closed one
order of events. All of them trusted the registry's compare-and-swap to make one line of maps, and a registry that has
been copied makes two.

**Chosen.** Maps form a tree, and a node takes only a descendant of its own. R8 has the rule and what follows from it.
Gone are the reservation and the last look as two steps, the pledge that a restart forgot, the "needless" rebuild with
its second read of the registry, the blank key, and the coordinator's taking up of maps that another had written.

## Why the promises hold

- **One author writes one map for each version.** A swap with an unknown outcome is repeated with the same map. If the
  registry holds anything else, the coordinator starts over as a new author.
- **A term number is given out once.** It is named by a generation to which 9 of the last term's peers are durably
  bound, and lies in that generation's range. A node's generations only rise, so two of one number cannot both have 9.
- **Only one successor comes to anything.** If two generations each had 9 of a term's peers, one descends from the
  other. Those 9 never see the elder's successor, which so lacks the 12 that it needs to write, and the 9 that it needs
  to be confirmed or ended. That counts on a term keeping 7 of the peers before it, so none replaces more than 5.
- **So a merge can take the highest term** of each supernode, among the branches that descend from the last confirmed
  generation. Members and orders come from the branch that most nodes followed.

## Not chosen

None of these was built, so there are no numbers for them.

- **Only making the pledge durable.** That mends the review's case, but not two coordinators on copies of one registry,
  nor an old snapshot whose coordinator counts past the nodes' version while it cannot see them.
- **A quorum of the whole grid for every start of a coordinator,** which makes the registry a mere cache and needs no
  merge. But then one supernode without 9 peers would stop failover in all the others after a power cut.
- **A rebuild that asks no promise,** and lists the maps that it has read as its parents. It would be harmless in the
  wrong registry. But between its read and its delivery a term that it dropped can open, and the nodes would then take
  the map all the same.
- **A hash chain of all maps.** A node that has been away would need every link. Confirming a generation cuts the list.

## What it costs

- A coordinator that starts writes two maps, and names no term until a heartbeat has shown the first to be saved.
- Term numbers jump to the next billion after each start of a coordinator, as they did after a rebuild.
- A rebuild into the wrong registry stops failover for 6 to 12 s, until the coordinator runs one itself. We first left
  that to the operator. In the review's script a `put` then gave up after five minutes, and no backup could be looked
  up, though the coordinator's registry lacked nothing.
- One member that refuses is enough to stop a coordinator. We chose that over a threshold: it takes a mishap with the
  registry to get there, and `status` names the cure.

## Wrong guesses

We thought that a leader would start its old term a second time if a rebuild brought that term back, and made each node
remember the terms that it had begun. The story passed without that: a leader already refuses a log that goes past its
term's start. We took it out again.

Our first random runs failed with "the live block is in no index". That was the checker, which went by the registry's
old map. It now goes by the disks' maps whenever the registry's does not cover them.

We took it that at most 3 peers are dead when a term is named, since 9 have just been fenced. But a registry that hangs
puts seconds between the two. In a story 9 peers fell to a second coordinator in that time, and the first replaced them
all. Both successors took writes, and the rebuild dropped an acknowledged block. Hence the limit of 5.

We took it that generations are rare. Two coordinators that see under half of the grid pass the lease around, and began
1,122 in a simulated power cut of an hour. Nodes that had gone down in its second minute were no longer listed, and
stopped the coordinator when the power came back. Such a coordinator now begins a generation only when it needs one. A
forced rebuild did not help either, since it cut the list in the same way. The list now keeps what the nodes have.

We took it that only a mishap leads to a refusal. But a node that goes down together with the registry can have a higher
generation than the rebuild that follows, and it stopped the grid whenever it returned. Nothing can have come of its
map, so the coordinator now rebuilds by itself then too.

## Checked

`gridvault-sim --theme registries` passed 477 seeds from 10,000 on, and then, with some grids of 26 to 34 nodes, 568
from 20,000 on. In 68 of them a rebuild met more than one branch. The review's script, with real etcd, now restores both of
its backups at each of its three steps.
