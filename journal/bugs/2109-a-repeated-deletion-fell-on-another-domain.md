# 2109. A repeated deletion fell on another domain

**Found by** an independent test of the raw API.

**How it showed.** An administrator deleted a tenant's `db` through a version that had just gone. The default domain's `db` was deleted.

**Cause.** A deletion acts in the domain of the version that it names, or else in its sender's.

**Fix.** The leader finds the domain from the version or its tombstone, and logs the request with the grant narrowed to that. Doing
so when the record is applied lost: logs of older formats must replay to the answers that were given.

**Test.** `r2_an_administrators_deletion_of_a_version_that_has_gone_falls_on_no_other_domain`.
