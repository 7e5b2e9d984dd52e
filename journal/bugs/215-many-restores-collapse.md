# Many restores at once all failed

*2027-01-05. Also seen as `crowd-of-restores-collapses`, and as seed 70011728 of [084](../084-rare-stalls-in-large-simulations.md).*

**How it showed.** 150 restores from 12 hard disks got 1% of the rate of four, and all failed, with three nodes down or
none. So did 300 over narrow links, and 400 small ones on nodes that were short of CPU. The error spoke of writing.

**The cause.** Nothing admitted reads, and a busy holder was taken for a missing one. Each disk turned requests away by
itself, or a fixed timeout did. A read needs nine disks, so nearly every read met one refusal, dropped what the other
eight had sent, and began again. The client timed the call out too, and sent it again. All the work went to reads that
nobody would finish.

**The fix.** Each queue on a read's way now says whether it moves, and only one that stands still is given up.

- A gateway admits reads (`gateway/read_admission.rs`), and the rest wait at the clients, through `AdmitRead`. While an
  admitted read takes long, its client asks `ReadsAreMoving`. Neither wait counts against a timeout while reads move.
- That alone would not do, since any number of gateways may each send one read to the same disk. So a disk serves the
  oldest read first (`peer/read_turns.rs`), and answers the others every 2 s with `Queued`. Their gateways keep what they
  have and ask that disk again. A request is for 64 fragments at most, so that a hard disk finishes some every few seconds.
- A holder whose bytes are arriving is not given up, whatever becomes of its pings (`Network::reply_in_transit`). If most
  holders are slow and making progress, no read is hedged. One holder that is far slower than the rest still is, or a
  restore would wait for a single bad link.
- A read whose holder fails for a moment asks again, for as long as its other fragments took, and up to 5 s.
- A read's error names an outage only if more than three nodes are affected, and then speaks of reading.

The admission of writes was not reused. Its window would give a lone restore from hard disks one read at a time, and it
knows of no progress short of a success, which in a crowd may take a quarter of a minute.

**The tests.** `tools/sim/tests/crowds.rs` has crowds of large and small reads, on hard disks and on narrow links, the
case of the seed, backups beside a crowd, and a crowd that must give up. Random runs have the theme *crowd*.

**The cost.** The peer protocol is 7, and the public API has two more calls, which a client may leave out. A large read
takes one more round trip. An idle gateway runs a token's first large read alone, and doubles from there. A disk runs 8
small reads at once, where it ran 16. A small read waits 30 s, and not 10, for a stalled disk that it cannot do without.
The speed of a lone restore was not measured.

**Attacked,** by reading only. No wait was found without an end, and no lost wake-up in a disk's queue. The fault test's
recording gateway did not pass `AdmitRead` and `ReadsAreMoving` on, so its restores never queued at the client. Now it does.
