# 3521. A report is a lower bound, or says "unknown"

**The problem.** Five known issues and the page's faults had one cause: a report stated as a fact what the grid had only guessed. An operator acts on these
figures, by restarting nodes, deleting versions, or going back to sleep. So each is now a lower bound, or says that it is unknown.

## A last batch that cannot be read

The margin left such a batch out as "most likely never acknowledged", with two exceptions that had been added one after the other
([2660](bugs/2660-the-margin-left-out-a-batch-behind-four-slots.md), [3206](bugs/3206-the-margin-left-out-a-batch-behind-one-dead-node.md)). A scenario with four disks rolled back to before
an acknowledged write showed a margin of 3 for a block that could not be read.

| Rule | Outcome |
|---|---|
| Record `Unacknowledged` only with proof | Not built. It changes repair and releases for the sake of a report. |
| Unknown only if four slots have been behind at once, which a flag in the map remembers | Built, and it passed. It was meant to spare ordinary failovers a false alarm. |
| **Unknown while any last batch cannot be read** | Chosen. |

**The wrong guess** was that ordinary failovers leave such batches. The test that was to show one found no block at all: the end of a term already drops a batch that any mount can testify against
(`Ending::without_unacknowledged`). So a batch that is in the log and cannot be read is one that nobody could refute, and the flag distinguished nothing. It went, along with both exceptions. `node forget` had
always gone by this rule.

**The cost.** After a power cut in the middle of a write, the margin is unknown, and `MarginLow` fires, until the block is sent again or collected. The status says that `gc` settles it. One test had demanded
a margin of 2 after such a cut, where nothing tells the disks from old copies. It now demands "unknown", and a second test keeps the 2 for disks that have stayed up.

## Mixed parities

The margin can be one too low while a supernode with both parities awaits repair ([2556](bugs/2556-the-margin-of-mixed-parities-was-one-too-low.md)). The exact figure takes a pass over the index in
each survey, and a weaker check in the simulator. It was not tried again: the status now says "at least", and the test checks the bound against the disks, and the exact figure after the repair.

## Writes

Four hosts of three nodes "may lose 1 host", and then take no backup. The status now has a second margin. It is the least of what leaves every set of disks nine, since only nine peers can end a term, and what leaves 12
nodes that have room. It is 0 without a coordinator. It cannot know which host the coordinator is on. A scenario kills that many nodes in grids of 12 to 17, and backs up.

## A drive that answers no read

A disk that nothing had checked for 65 s got a test read, and only heartbeats began one. It is now 5 s, also without a coordinator, and `node roll` calls the roll before each restart. That is one page in 5 s, or about
0.2% of a hard disk's seeks. To read every disk for each status was rejected: the page polls, and a busy disk would hold every status up.

## The jobs of an abandoned supernode

Those for which the map had no room lived only in the coordinator's memory ([2461](bugs/2461-an-abandonment-kept-only-some-jobs.md)). A flag that says "unknown" would have been true, but would have lost them all the
same. So they are also written to a key of the registry before the abandonment, and any coordinator hands them over. The map says that jobs are lacking until it has. If no log was left, the registry is lost meanwhile, or
they exceed 24 MiB, it says so until `overdue --dismiss-lost`. No timer ends that, since a job that has stopped never shows again by itself.

## A version that restores from substitutes

`verify` called it broken, and operators delete what it calls broken. To let `verify KEY` pass whatever `get` can read was rejected: a substitute in another version goes when retention deletes that. So it passes only with
the version's own spare, and otherwise says on what the version depends.

## The page

Each fault had a test in Chromium that failed first: an unused token's row showed the versions of others, a client's token was not told that one domain was counted, a grid without a coordinator was "Healthy", `verify` came
before starting four dead nodes, a lower bound on time read "over 3 seconds", and a link with another token left the last user's dialog open.
