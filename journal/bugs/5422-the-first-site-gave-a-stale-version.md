# 5422. The first site gave a stale version after a failover

**How it showed.** Found by a check of the manual against the promise of the newest version, and in records of clients:
258 of 920 reads by clients with a standby. Tuesday's backup had turned, and the same client's `get` gave Monday's, with
exit 0.

**Cause.** No read asked the standby.

**Fix.** A read of the newest version asks both sites (`client/newest.rs`). See journal 5402.

**Test.** `a_client_with_a_standby_reads_the_newest_that_it_has_stored_at_either_site`.
