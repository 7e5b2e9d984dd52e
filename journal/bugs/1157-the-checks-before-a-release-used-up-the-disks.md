# 1157. The checks before a release used up the disks that they checked

**How it showed.** Seed 947 at 1ecc5ddb: 19 healthy nodes with disks of 51 IOPS, and a drain that was not done after 300 s. It looks
like [953](953-a-slow-grid-does-not-settle.md), whose cause was never traced, and whose seed no longer gives that run.

**A wrong guess.** Rounds of garbage collection took 8.8 s there, and an epoch was due every 1.3 s, so the disks seemed never to rest. A
scenario with such epochs settled at once. The long rounds were an effect.

**Cause.** Before a leader releases a file, it has all 12 holders read from their devices, and gives them 2 s. After many moves, each disk
asked about some ten chains at once. Each node then got 70 to 210 checks a second, which waited 1.7 to 2.5 s in the mean. A check that is late
releases nothing, and the disk asks again half a second later. So the checks alone kept the queue long enough for checks to fail, for good.

**Fix.** These checks share their reads, as attestations do: one read that begins after a request answers all that wait. A disk then has one such read
under way however many ask, and the evidence is as fresh as before. With the fix switched on at 200 s of the very same run, the last sweep was
refused at 204 s, and the seed passed. Backing off between sweeps would also have ended it, but would slow every drain, and leave the cost growing
with the number of supernodes.

**Test.** `tools/sim/tests/probes.rs` asks one slow disk 200 times at once. Drains of 3 to 5 nodes of 18, with 40 to 120 slots each and 15 to 50
IOPS, did not bring the state about by themselves, so no scenario has the whole story.

**Cost.** None. The checks no longer queue behind restores.
