# Read timeouts during network partitions

*2027-01-04*

## The problem

In partitions, reads waited 10 s at one gateway, and up to 26 s in all. A gateway gave up a silent leader after 1.9 s,
but then asked its peers one after another, for 1 s each. It waited 10 s for each fragment, or 30 s in a restore, since
hard disks with a queue need that. In `sim/tests/silence.rs` a gateway that cannot call held a read for 12.0 s, and one
that lacked a former for 30.2 s.

## Options

1. *Shorter waits.* Slow disks would fail reads. Not built.
2. *Give up each request when its holder stops answering pings.* Alone, that pays the wait once for the leader, for each
   peer that is searched, and for each wave of spare holders.
3. *Ping all the holders at once, beside the read.* Alone, that takes an empty stand-in for a slot that is in reach.

Both 2 (`gather/mod.rs`) and 3 (`gateway/reach.rs`) are built.

## Why it fails no read that could have succeeded soon

Only silence counts: no answer to a ping, on a lane of its own, nor to anything else, for 1.2 s times the grid's slack.
A slow disk's node answers. A read already needed a leader that passed this same test, or a peer that answered within
1 s. One story holds every fragment back for 20 s, and then delays every message by up to 1.5 s, and all its reads
succeed. The refusal is `Unavailable`, and a holder that is given up counts as silent, as after a timeout, so no block
is called lost that was not before.

A read that ends within 0.7 s sends no ping. After that a gateway sends each silent holder one every 0.6 s, shared by
all its reads. These pings accuse nobody before the coordinator. My first version's did, so that two gateways that were
cut off could have named every peer.

## Measured

One run each of `gridvault-faults run --seed 7 --seconds 300 --faults isolate,partition,one-way,partial`, side by side
on a busy machine. The same seed does not give the same faults. The longest wait for a read was 20.1 s at bc01cbb and
3.6 s with this change. Of about 200 statuses, 11 said `unavailable` before, and none after. A second run, after the
pings had ceased to accuse, gave 3.6 s and none again. Both broke the rule on S3's objects, which was new: a race of a
delete with a conditional put, mended in 1aedb97. A third, at 967d8be, kept every promise, with 4.0 s and no such
status.
