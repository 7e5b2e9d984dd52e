# 830. The grid vouched for blocks that a read had just failed on

**How it showed.** Found by a tester, on real processes. `verify` failed on the newest version, in which a block had rotted on
four disks, or on one while three nodes were dead. `expire --keep-last 1` then deleted the older version, which was whole. And
`put` of the same data exited 0 with "0 B new", and its version was broken too. With a low budget the window was 80 s.

**Cause.** A reader reported only files with corrupt fragments, which the leader queued for repair and forgot with its term.
Hits depended on what repair had found. So the fix of [683](683-expire-takes-no-news-for-good-news.md) was incomplete. A loss
that repair could not record ([820](820-loss-is-not-counted-under-12-nodes.md)) was forgotten with the term too.

**Fix.** A read that fails, and not only because holders are silent, has the block's container *quarantined* before it
returns its error. So does a repair that cannot record a loss. The container's blocks are then reported missing, and no pointer
block is a hit, until nine owners have verified their files. That check has high urgency. The peers' nodes remember the
quarantine and name it in their inventories, which a new leader takes before it gives any hit. A gateway that cannot reach
the leader tells them itself.

**Test.** `sim/tests/terms/quarantine.rs`. The random runs with a lasting loss now back data up again after reads of it have failed.

**Cost.** Two new requests and a field in the inventory. During a quarantine, backups go down to their leaves, and send those in
that container again: 63 MiB in the tester's case, for a few lost blocks. A full grid refuses those. A read that meets rot and three
silent holders at once causes a quarantine although nothing is lost, until the container has been read once on the owners. A
read that gets around rot, or that meets only silence, causes none. A failing read takes up to 1.5 s longer.

The new field takes the place of `full`, which only repeated `spare_bytes`, so a sound grid's messages are as long as they were.
With one more byte in each inventory, the overload tests ran as with another seed ([158](158-overload-tests-fail-with-other-seeds.md)),
and one small backup took 6.70 s where 6.52 s are allowed and it takes 6.33 s.

**Still open.** Nothing is known of a container that no read or scrub has come upon. At first the quarantine was also kept
only in memory, since a record takes 12 peers: see [851](851-a-power-cut-ends-a-quarantine.md).

**Attacked.** A tester, on real processes, found one gap, since closed. A gateway that cannot reach the leader tells only the peers, and
an idle leader heard of that only with its next inventory: see [890](890-idle-leader-hears-late-of-a-failed-read.md).
