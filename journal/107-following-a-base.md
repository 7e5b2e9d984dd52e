# Following a base of any size in a few MiB

*2027-01-05*

## The problem

Every leaf that a backup asked about was a call to another supernode, and on 240 nodes a node did 40% of what it did on
24. Nearly all of those calls were about leaves that last night's tree already names. With derived receipts (R21) the
client need not ask, if it can find its leaves in that tree. The tree of 10 TB has 160 million leaves, and the client has
128 MiB.

## Options

| Option | Why not, or why |
|---|---|
| Hold the whole base | About 100 bytes a leaf: 1.5 GB of memory for each TB. |
| A window around the stream's own offset | One insertion or deletion larger than the window, and the rest of the stream is "new". Under grouped placement that costs disk space, not only calls. |
| Find the place by the sizes of segments, which the second-lowest level gives for 1/64 of the reading | A text dump with scattered changes keeps no segment's size, and that is the stream that needs it. |
| Find it by the address of a segment's pointer block | That address depends on the homes of the leaves, which are what we are looking for. |
| Read the whole base first, and keep a sample of its leaves | Simple, but a hostile base of a few blocks can describe petabytes, and a part of an S3 upload would read it all. |
| **A window, anchors for all that has been read, and a search that the lost bytes pay for** | Chosen, in 898e257. |

These were compared by reasoning. Only the last was built.

An anchor is a hash of a segment's last three leaves, rather than of one, so that it is distinct in a stream whose leaves
repeat. An anchor that a candidate has twice is ignored. Otherwise a run of zeros would pull the position away.

## Choosing between candidates

We first meant to compare the candidates on the stream's first few MiB, and keep the best. That picks the wrong one in
the commonest case. A neighbour's backup of *tonight* begins with the same system files and tonight's updates, and so
beats the machine's own backup of last night, which alone has the rest. So nothing is chosen. The backup starts on the
likeliest by name, and a search covers them all. An anchor in any of them moves the position there.

## Why the data is kept until the receipts arrive

It would save a round trip to free a leaf's data as soon as the base has its hash. But the gateway derives nothing while
a block may be lost (R10), and the client must then be able to write the leaf again. So each batch of 12 MiB makes one
call, which the gateway answers by itself.

## What went with it

The write queue, with its linger, its deferred leaves and its rules for flushing. It existed to gather the few new
leaves of several waves into one write. What a wave takes from the base now holds no data, so the wave itself can grow
until it has enough. In a test's tall trees that takes more writes than before, one for each level: 113 against under 60.
With the standard fan-out, one wave in two has a second level.

## Left

At first, a base that had one leaf at two homes was healed at only one. [A review](114-reviewing-the-client.md) mended
that, except within one segment. A stream of under 4 MiB has no base, and so heals only copies at their own homes.
[406](bugs/406-same-data-does-not-heal.md) mended both.
