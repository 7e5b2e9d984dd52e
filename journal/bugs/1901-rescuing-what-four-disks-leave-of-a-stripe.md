# 1901. Rescuing what four lost disks leave of a stripe

A striped block lies on one or two disks ([1500](../1500-compaction-makes-stripes.md)). With four files gone, five to eight ninths of a stripe can still be read, from
one copy each. Repair saw a container with eight files and did nothing, so the next failure lost more.

**The cure.** The survey already reads the index for a container that is short. It now also finds the *remnant*: the blocks whose pieces all lie in the files
that are left. A task reads those and rewrites them into a new container, behind the urgent repairs. A block of the remnant that turns out rotten is recorded as
lost, or each survey would try it again. The old container stays, so four disks that return mend the rest as before.

With rot in four fragments, repair used to record the whole stripe as lost and then move out what it could. It now quarantines the container, moves them, and
records only the rest. So five flaws that lie apart no longer show as a loss at all.

**Not done.** A remnant counts as lost until it has been moved. Counting it as endangered would be more exact, but placement keeps previous owners by that count.

**Cost.** A rescue frees nothing, and could double what a small grid's old disks hold. That would refuse the very backups that heal the loss, so it stops
once an owner has under 15% of its room left. A real loss in a stripe is reported later, by the time that the rescue takes. Each rescued block is read twice.

**Tests.** The last three in `tools/sim/tests/terms/stripes.rs`.
