# 4190. Lost pointer blocks were not healed

**How it showed.** After `supernode abandon`, a version's own data left it broken: 13 of 19, where it had been 3 of 27
([4013](../4013-breaking-the-cures-and-the-new-write-path.md)).

**The cause.** Nothing ever healed a lost pointer block on purpose. Its hash covers its children's homes, so it came back only when a
new backup happened to choose all those again. That luck ran out in two ways. A private stream's bundles are now cut by bytes, while a backup that finds
some of them cuts by content. And all levels of pointer blocks now share the home of a *new* bundle, so they are lost together, and a backup that
finds that bundle's neighbours chooses another home. The first guess, the deltas' homes, was wrong: these versions have no deltas.

| Option | Verdict |
|---|---|
| Go back to the old homes | Gives back the batches of [3891](../3891-a-wave-is-one-batch.md), and is still luck: 9d180e52 left 3 of 4 real inputs broken. |
| Make the cuts of bundles depend on content alone | Bundles would no longer fill their writes, and stored versions would gain nothing. |
| A digest without homes in each root, as proof for a spare | The only cure for later nights. But every backup would pay, a subtree that is taken over has no such digest, and a spare leaves the version unfit for `sync`. |
| **Replay the first backup's choices** | Built, in `heal/replay.rs`. The write path stays as it is. |

Time has a say in only two things: how many bundles a wave makes, and whether a slow source cuts it short. So each wave has a few dozen plans.
The grid is asked for both ends of each plan's bundles, and the combinations are tried, the likeliest first, until the top has the version's hash. The
data then comes from the tree that the healing backup has just stored, so a pipe will do.

**What failed.** At first the healing backup's own bundles passed for evidence, and a stream of 45 waves with a sixteenth lost ran out of tries. Bundles
cut by content now count for nothing in a private wave.

| Real processes, half of the supernodes abandoned: healed, of broken versions | 9d180e52 | 4de0bab8 | Now |
|---|--:|--:|--:|
| 40 MiB of random bytes, by the script of 4013 | | 2 of 5 | 11 of 11 |
| The same in grids of mixed inputs | 5 of 5 | | 3 of 3 |
| Written by a client of 9d180e52 | | | 7 of 7 |
| 140 MiB of shared libraries | 1 of 4 | | 3 of 3 |
| A second night, with `--whole` | 1 of 3 | | 0 of 2 |

Against the fake grid, 239 of 240 seeds heal, plain and sealed. The one left has 45 waves. The test keeps the first 24.

**What stays.** A later night's leaves lie where earlier nights put them, by hashes that its data may no longer have. No replay can know that, and
such a night has deltas as a rule, which no data heals. The same holds for a first backup that shared much with other keys. Streams of over 64 GiB are not tried.
