# 3460. In doubt the second site keeps, and says so

**The problem.** Four open bugs of `sync --deletions` and of merged histories had one cause: a run acted on what it had seen
earlier, and each patch only narrowed the moment. Two were known from the code alone, and two had scripts.

## A listing that is overtaken

A listing is not one moment. If each night's key replaces the last, a listing can pass the new key's place before it is
written, and reach the old key after it is gone. [2153](bugs/2153-the-mirror-was-emptied-when-a-copy-was-overtaken.md) listed and
copied twice, which makes that rarer and not impossible. A test whose listings come one root at a time emptied the mirror.

Whatever the source has when a listing begins is either listed, or has a new tombstone when it ends. So the run reads the
tombstones before and after, and copies once.

| Option | Verdict |
|---|---|
| List until two listings agree | A busy source never gives two. |
| Compare each tombstone's time with the start of the run | It trusts clocks to the second. |
| Read all tombstones twice | Up to 150,000 a supernode, for one deletion. Only those of three days are read; a clock would have to jump by a day within the listing. |
| Delete nothing after such a listing | One tenant's short-lived S3 objects would stop a domain's mirror for good. |
| Spare only backups that have no successor in their own key | Chosen. One key's versions are listed by rising numbers, so its successor cannot be missed. |

I had expected to drop the second listing too. It stays, since the first covers only the days that differ, and a deletion
must see its whole series. The guess that `dump-1` and `dump-2` are one series is gone: the root's stated series decides.

## Buckets

A bucket's record and its objects are different keys, so no look at the objects holds until the record goes
([3108](bugs/3108-a-mirror-deleted-a-bucket-that-was-in-use.md)). A mirror could close the bucket first, as S3's own deletion
does, but it would then write records of its own, after which none is copied. It now never deletes a record, and prints the
command that does. That took out a module. It exits 0, since deleting a bucket is no fault, and a follower would otherwise
raise its alert until somebody came.

## Delete markers

The source purged an object and its marker. The mirror kept the locked object, deleted the marker, and served the object
again. Each copy was a request of its own, so a kill could do the same. A key's copies now go in one displacement, and a marker
stays if the next older version that stays is an object which the source lacks. That was too little: the source must show the
object ([3650](3650-breaking-the-rules-on-series-proof-and-copies.md)).

My first rule looked only at what ends up on top. It fails over two runs: a marker between a locked object and a newer one
goes first, and the newer one is purged later. A rule that keeps every marker fails too, since removing only the marker is how
a deletion is undone.

## Two histories and a wrong date

[3101](bugs/3101-a-policy-deleted-a-copy-that-a-wrong-date-had-hidden.md) showed that no rule of placing is right in both
cases, so `get` refuses and names both versions. Retention's test for this is too wide for a refusal: one version dated a year
ahead would stop `get` for a year. A rival must be dated between two of the other grid's versions that contradict each other.
That costs a lookup of the newest version one more call, for higher numbers, and at a second site a listing of the key.
S3 and a mount at first went by the stored order, and gave Tuesday's dump where Wednesday's was the newest. They now refuse as `get`
does. That costs each read without a version one more call to the key's leader, whose time was not measured. The leader could say
it in its answer to the lookup instead.

## An old lock

0.2.0 did not note that a copy's lock had been extended ([2464](bugs/2464-an-old-lock-went-back-only-from-a-log.md)). Naming every
longer lock would fail each sync back from a site that has changed its `--lock-for`, for as long as those locks last. So a new
root notes that it came with its lock. A lock with neither mark is named, unless it has the length that its domain gives now.
