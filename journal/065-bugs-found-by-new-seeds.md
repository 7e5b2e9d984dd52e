# Bugs found by new simulation seeds

*2027-01-04*

> **Partly overturned.** The test for a needless rebuild is gone ([072](072-registry-rollback-and-split-brain.md)). The
> gap that is left open here was closed in another way: a file with a damaged block is never deleted
> ([079](079-last-copies-and-returning-disks.md)).

Any change of timing gives every seed a new course, so after a day of mending we ran seeds that had never been run.
Three of 136000..142000 failed at dbe08a9, and one of another 10,000 just before it. None was in code that had been
modelled. [Two earlier finds](040-registry-rebuild-races.md#rebuilds-that-defeat-each-other) were in the rebuild.

## An acknowledged block was lost (139932)

A block was acknowledged in a term's last batch. The leader's node was then destroyed, three more holders were killed
for eight seconds, and the operator gave the first one up. To the next leader the block was unconfirmed and could not be
read. With four holders away, that is rightly counted as a possible loss, and no former is dropped.

But a *forgotten* former was dropped as soon as a survey had said anything. Three holders were then away, and with three
away a block that cannot be read must never have been acknowledged. So the other three formers were dropped too, and
deleted their fragments when they came back. The status said healthy. Eight fragments were left.

Four peers were down at once, which P1 does not cover. But only one disk was harmed, and we did the rest ourselves.

**The fix.** A survey now says whether such a block is *undecided*: not yet looked at, or with more than three holders
away. Until it is decided a forgotten former stays in the map. That costs nothing, since it bars no node from a slot.

**What is still open.** "Away" means a former that does not answer. If three holders are away for longer than
`--rebuild-after`, and a fourth answers but has lost just that fragment, by rot or a rollback, the block is still taken
for one that was never acknowledged. To keep the formers whenever they *could* complete a block would close that. But
after an ordinary crash in the middle of a batch it would leave a supernode degraded until the block is collected, most
of a day. Recording which mounts took the batch would tell the two apart, and is a change of the chain's format.

## A sound disk was given up (138349)

A disk dropped a rotten log, and with it a run that it was just about to sync. "No such file" from a sync failed the
whole disk, as any error there does. The grid had exactly twelve nodes left, and never took a write again. A run may be
deleted at any time, so its sync now passes over that one error, and the check that follows refuses the run.

## A rebuild that was never told that it was not needed (137543, 1072743)

The rebuild waits 5 s for a dead node, and only then fetches the newest map. In a grid at work that is always newer than
what it had read from the registry, so it said "try again" for ever. It now compares the registry with the versions that
the nodes first reported.

That was half of it. Seed 1060952, the one failure in the 10,000 of the final check at 1cce8cf, had a rebuild that *was*
needed, since a rival that lost had left a reservation on the nodes. It too was overtaken each time by a registry in use.
In that case the rebuild now reads the registry and asks the nodes once more, without those that it has just found
silent, which takes milliseconds. They count among the three that may be missed, as before.

## The lesson

Each of these takes thousands of seeds, and CI runs 700. Before a release, run tens of thousands that are new.
