# A slow node stays out

> Parking and the fixed hour were replaced in [5001](5001-a-slow-disk-is-an-absent-home.md).

**Problem.** Two starved nodes of 48 took the night's rate to 10 to 26 of 59 MB/s. They ended two to five times as many terms as
they had slots, and the grid never settled ([3550](3550-a-night-on-emulated-hard-disks.md)). Without slots such a node is quick
enough to pass every test, and no probation lasted over 64 s ([2560](bugs/2560-a-saturated-grid-and-a-starved-machine.md)).
[3862](3862-where-the-nights-stalls-came-from.md) has the traces and the figures.

## The design

No test tells when a starved machine is well, except real writes. So the grid no longer tests, and tries rarely and gently.

| Question | Choice | What lost, and why |
|---|---|---|
| Who is out? | A disk that was replaced for slowness, or for a second failure in two minutes | Any disk with a verdict: in a grid of 12 nodes it has no stand-in, and would be called slow for an hour after it was well. |
| Who remembers? | The map, in `sidelined` | The coordinator's memory: each new coordinator would hand all slots back, and gateways need it for the status. |
| How does it return? | After an hour one slot, and twice as many after each ten good minutes. The map names the last supernode that may have it back. | A count of slots: all its supernodes would see room for one, and begin to hand over at once. A list of supernodes would be in every delta of the map. |
| Its data? | It stays a holder, and the slot is *parked*: not rebuilt, and no obstacle to `healthy`, `settled`, moves or splits. | A rebuild after `rebuild_after` copies 16 TB from the slowest machine, because its neighbours were busy. |
| More than a tenth, too little room, or fewer than 12 other nodes? | Those go through the same steps 60 times as fast. | Putting up with them: one stuck disk stops all writes. The old probation: it needs the test writes. |

**Parking is the exception, and anything else ends it.** If a slot has a third holder, a container that neither disk has, a
node that drains, or blocks to convert, it is rebuilt at once. If the holder is down, hangs or is slow to read, it is rebuilt after
`rebuild_after`. `gc --erase` waits for a sidelined disk as for an owner. P1 to P4 stand: the margin already counted previous owners.

**Cost.** A supernode with a parked slot compacts only when room is short or `gc` asks, and the holder's files are not scrubbed meanwhile.

**Deleted:** the doubling of probations, test writes for slow disks with `is_tested` and `found_slow_at`, and the echoes and test
calls for stuck nodes. A sidelined disk forgets its commit times, or they would convict it on its first slot. `must_last` stays
for disks, since a false verdict now costs an hour.

## Finding a starved node

The rule was that 8 of 16 heartbeats are late, and then that this outlasts a write-back, which with 205 slots is 20 s. Now the
last five must be late by 0.6 s in all (with 1 s, a mildly starved simulated node took 4 s to find), and none counts for more than half of that, so one pause is never enough. A node with
one late heartbeat is no stand-in for a moment. The grid's latency leaves out the slowest tenth, and not 5%: five starved nodes of
96 had excused one another. The kernel's figure for the wait for a core was not tried. It is kept by thread, and misses stolen time.

## Clients and reads

A starved gateway keeps answering, so its clients never left it. A call that has waited a second now greets its gateway, and
another one if that takes 250 ms. If the answer names the gateway as slow, all calls leave it. A race between two gateways needs no
verdict, but on a client's own full link a new connection always wins. Reads and repairs decode round a starved holder.

## Wrong guesses

- That a slot whose turn has come is no longer parked. It was then overdue by 50 minutes, and was rebuilt and not handed back.
- That every sidelined disk is a fit holder. One whose reads take 30 s kept the grid `degraded` for good.
- That the stand-in of a parked slot can be drained, and that a conversion goes on beside one. The simulator's seeds found both.
- That nobody else waits for a parked slot. A disk that had left it earlier deletes its files only once the owner has everything,
  so a run of the outside check never settled. Such a slot is now rebuilt.
- That `gridvault inspect` counts previous owners. It called the blocks of parked slots short, and now counts sidelined holders.
- That the grid can always do without a tenth. A drain that needed the sidelined node as its twelfth waited for the hour. CI found it.
- That the plan empties while a disk is sidelined. It wanted such a disk to lead, so seeds 650 and 717 never settled.
- That a late heartbeat makes a sample. A node that was always later than the heartbeats' interval made one in all.
- That a node found down stays down while its term is fenced. A starved one answered again, kept its slot, and cost a second term.
- That a tenth of any grid can be found at once. Twelve of 120 count as a general stall, whose verdicts are rationed. That test is ignored as a known issue, and one with 6 of 100 runs.

## The tests that demanded a quick return

| Was | Is |
|---|---|
| `a_disk_that_stays_slow_is_tried_ever_more_rarely` | It is tried once an hour, with one slot, at the cost of two terms. |
| A straggler, or a node that passes only small messages, has its slot back once it is well | It has it back after the hour, and not before. |
| `probation.rs`: six hangs put the only spare on probation | One hang sidelines it. It must still stand in. |
| The detector's "it is a bit better", and its expected failure | `sidelines.rs`, and `a_disk_that_is_slow_or_fails_twice_is_an_offender…` |
| "3 late excuse nobody": those three have no verdict yet | They are slow by then, and the fourth is still found down. |
| A settled grid has files only on owners | A sidelined disk may have its containers that are in use, and no log. |
