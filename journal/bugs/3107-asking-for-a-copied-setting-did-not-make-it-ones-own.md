# 3107. Asking for a copied setting did not make it the second site's own

**Who found it.** An independent test of `sync`, on real processes.

**How it showed.** The second site enabled versioning on a bucket's copy that had it already. A plain `sync` then suspended it, and
overwrites freed older versions. So it went with a retention that had the copied date.

**The cause.** S3 stored no request that changed nothing, so the setting stayed a copy.

**The fix.** Such a request is stored if the record, or the hold, is only a copy. The bucket's copied lifecycle rules are disabled
then, unless the request is for them: a tool that merely makes sure of versioning must not start deletions.

**The cost.** One more lookup for each change of a bucket's settings.

**The test.** `what_the_second_site_asks_for_becomes_its_own_though_it_had_been_copied`.
