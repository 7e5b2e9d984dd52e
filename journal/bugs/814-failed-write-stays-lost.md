# 814. A write that was never acknowledged stays lost

**How it showed.** Found by the random runs, in one of 1,000: "with all peers back, the grid is not healthy and settled". Four drives
of a supernode died, its leader's among them. A write then reached only the others, and failed. The four were given up, and later
came back. Every backup was mended, but `status` went on counting one lost block.

**Cause.** An unconfirmed block that cannot be read is recorded as lost once more than three holders have been given up (R6). That is a
guess, but the record did not say so. The drives came back without the block, and nothing took the record back.

**Fix.** The guess has a record of its own, `PresumedLost`, which names all the holders of the time, since the map soon drops them. The
block is lost in every respect, as before. It becomes unacknowledged only when all those disks answer one survey, under nine slots have
a file that is long enough, and no reference to it has been counted. It then still is no hit (R10), and its fragments stay (R20).

- Hearing the four is not enough. Others may have gone meanwhile, and have the fragments of an acknowledged block.
- That it cannot be read is not enough. The four may have come back with bad sectors.
- A disk without a container asks for no release, and so never turns up as a stray. The leader therefore recalls the witnesses itself.

**Test.** `tools/sim/tests/terms/presumed_lost.rs`. Its first test was the expected failure. The other three keep the alarm for an
acknowledged block. Mutations: `r6-a-presumed-loss-*`.

**Cost.** A new record and a new row of checkpoints, within format 8, and about 200 bytes in a checkpoint for each such block.

**Left.** While one witness stays away, or if an earlier program recorded the loss, the alarm lasts until garbage collection removes
the block. Four disks that all come back as copies from before an acknowledged last batch look exactly like four that never got it. Its
blocks then count as unconfirmed until a reference is counted, as they always have if the four were not given up.
