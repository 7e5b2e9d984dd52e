# 3461. What nobody has proved displaces nothing

**The problem.** Five open bugs ended alike: a policy deleted the good version for one that nobody had vouched for. A dump died
half way into a pipe. A backup waited over an hour, and was dated too late. A thief's junk was removed, returned by a sync back,
and so escaped the revocation. A second site heard of a revocation too late, or never. Three had scripts on real processes.

## One bit, for good

A pipe, a late start and a return over a tombstone set one bit in the root. The judge treats such a version as one on
probation, which it could already do.

| Option | Verdict |
|---|---|
| Refuse a pipe | Every cron job of an earlier release would store nothing. |
| Call the version distrusted, as `--replace` from a pipe does | Distrusted versions displace each other, so a job that always uses a pipe would still lose its whole dump to a cut one. Its job would also count as failed. |
| Let `--now` waive the bit | `expire --now` stands in cron jobs, and says nothing of pipes. `--trust-unproved` is a word of its own. |
| Give a returned version its tombstone's writer | A new field, and it fails once the tombstone has forgotten the writer. |

The price is that piped versions pile up. So `put` warns, and the morning check flags a job whose two newest backups are
unproved. One alone is a one-off or an outage. The flag does not ask whether a policy applies, since `expire` may.

## A copy awaits its source

| Option | Verdict |
|---|---|
| Run a copy's probation to the last complete sync, with one time for each source and prefix | This was the plan. It does not cure the late case: if the source has deleted the junk after 14 days, its tombstone has forgotten the writer, and the next complete sync would end the probation. One unreadable version would stop all retention at the second site. Five judges would have to fetch the times, and a `copy` token would have to replace a record. |
| A bit in the copy, which a sync clears on seeing the original pass | Chosen. The judge stays a function of the roots, and the bit travels with a copy to a third site or back. |
| The same, without asking tombstones | It would delete the shelf of disowned tombstones. But behind a source that runs `expire --now`, the second site would never expire anything. |

It costs one amendment for each version of an `append` token, a week after it was copied. A day's digest says whether it has
such copies, so the day is listed once they are due and not before. A copy for which nobody can vouch has its day listed in every
run, as a day with deleted originals is anyway. The source's time is read before the listing, so no revocation falls between.

## Judging off the network's thread

A leader judged a joint series on the thread that answers heartbeats. With 200,000 keys healthy nodes counted as down, and
each new leader began the same pass. The sorting, the verdict and the building of the requests now run where single keys
already did.

With 200,000 keys, `gc` then ended and no node counted as down. `scripts/bench/retention` took 6.1 s to delete 26 of 30 versions
for 12,000 clients. That was one run of a development build, on a machine with a load average of about 30.

## How the cures were checked

Each scenario in `terms/unproved.rs` failed on the code before its cure, the random one at its first seed. One of them came from
reading the mirror afterwards: it took an unproved copy for the last good one of a series. Five tests on real grids failed in a way
that I had not foreseen: their harness gave every command a pipe as its input.
