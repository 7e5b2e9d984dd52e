# 5726. Disks that a crowd read were called slow

**Who found it.** The scenario `backups_beside_a_crowd_of_restores_do_not_fail`, after a change that redrew it. It failed with two of ten shifts of its seed.

**How it showed.** Beside 150 restores, up to five sound disks at once were called slow, 70 terms ended where 32 had to, and a backup gave up.

**The cause.** A commit's time is divided by the work that its disk did meanwhile. At most 16 reads counted, one for each thread, since others may have come from a cache
([4161](../4161-what-only-separate-machines-showed.md)). But one job reads up to 64 runs of fragments, so a commit that had waited behind hundreds seemed to take 2 to 4 s a sync.

**The fix.** Requests for fragments count in full, as they do for test reads.

**Cost.** A slow disk that a crowd reads is judged mostly by those reads.

**The test** is that scenario. Of six shifts that were run again, three had verdicts before, and one has now. **That one, shift 9, still fails:** one disk is called slow twice, and restores give up
with "a read is waiting for its turn behind others that are not finishing". That was not traced.
