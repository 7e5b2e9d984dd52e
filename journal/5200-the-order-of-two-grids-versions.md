# 5200. The order of two grids' versions

**Problem.** A copy was placed among the target's own versions by its date. With the standby's clocks two hours behind, both sites gave
the older backup, and `expire` deleted the newer ([5201](bugs/5201-a-date-ordered-two-grids.md)). The only doubt that was known needed a
third, misdated version as its sign, and only three readers asked for it.

## What counts as evidence

| Option | Verdict |
|---|---|
| The writer's uptime decides alone | A machine that is reverted to a snapshot keeps its boot and loses uptime, and a stolen token states any. Right clocks would then give a wrong answer that they did not give before. |
| The numbers, as a Lamport clock | They show that a version did *not* see another, and never that it did. |
| The sync measures the offset between the two grids' clocks | It misses a clock that has been mended since. |
| A later copy ends the doubt if its date lies between its predecessor's arrival and its own | It would spare a standby that is never synced back. But an interrupted sync and a wrong clock together defeat it. |
| **What the version's grid had, or uptime and dates together. All else is unknown.** | Built |

The target cannot know what the source had, so the sync says it, in the neighbours that it sent already. It now leaves out those that
the source itself had guessed, and reads the source's tombstones, since `--replace` deletes what it saw.

## Where the doubt is kept

| Option | Verdict |
|---|---|
| Work it out from the live versions | A returned version and a rival look alike. |
| A new field of a root | A root is in most messages and records, and the cure would wait for the new level. |
| Put every unordered copy behind | Released clients would get the older version where the clocks are right. |
| The leader refuses the lookup | Released clients could not `rm` the key, nor an endpoint overwrite it. |
| **The top bit of `behind.rank`. A guess that goes on top is behind its own number.** | Built. No layout changes, and released programs sort such roots rightly. |

A leader names a contested newest version with the highest rank, which no stored copy has. So `get` and S3 no longer make a listing
for each read: one call where there were two.

## What the model found

`protocol/state/roots/two_sites.rs` knows the true order. In 5 of 8,000 seeds, a partial sync had guessed two copies on top of a version
that a third copy was then known to precede. The third went behind its own predecessors. A grid's own order now stands, and a copy that
cannot fit is a guess. After that, 40,000 seeds passed.

With missing mounts among its draws, one more of 18,000 failed. A version returned to its own grid after an abandonment, while the clocks
were behind. Its date put it on top as a guess, and a grid that lacked both then took that order for certain. A grid's own higher number now
decides by itself, and a sync always passes the order of one grid's versions on.

## The price, and the limits

- A client that restarts, or runs Windows, and fails over while its last backup is not yet copied, leaves its key contested until its
  next backup at a grid that has both. Without a sync back, that lasts at the standby for good.
- A copy does not bring its original's guarded time along. If its date is behind and contradicts no other, rules of time take it as it is.
- A doubt that 1870718e had shown by a misdated third version stays only if the rival arrived last or the uptimes tell.
