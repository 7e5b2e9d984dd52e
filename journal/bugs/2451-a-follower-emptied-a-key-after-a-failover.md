# 2451. A follower emptied a key after a failover

**Who found it.** An independent test of `sync`, on real processes.

**How it showed.** The first site kept only the version of a failover, and the second deleted that one. `sync --follow
--deletions` then deleted the key's last copy.

**The cause.** A version that came from the target did not count as the source's, and a follower does not return one.

**The fix.** It counts, so the last copy is kept and named. If each of two grids that follow each other deletes its own
version, both copies now stay until one is removed.

**The test.** `r23_a_follower_keeps_the_last_copy_of_a_key_whose_other_version_it_does_not_return`.
It replaces one that had demanded this very deletion, against the rule that a mirror empties no series.
