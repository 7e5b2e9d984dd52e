# 5104. A reliance ended by a timer

**Who found it.** [2400](2400-a-removal-raced-a-deletion-in-another-key.md) had it from the code, and a test on real processes showed it.

**How it showed.** `expire --together` deleted the old dump for the new one, in a batch that waited for a frozen peer with no coordinator. After 30 s,
`rm` of the new dump exited 0, and `get` gave the old one. When the peer woke, the series was empty.

**The cause.** The successor's leader forgot after 30 s that it was relied on.

**The fix.** It forgets once every leader has said that no such batch is under way, or once the grid has opened the fourth later epoch, which takes every log's
progress. It asks only when such a version is to be removed, and one round of answers ends all its old reliances. It now asks before the removal too, so that a refused one removes nothing.

**Cost.** For up to 16 hours, and not 30 s, the removal of a version that another key's deletion has named waits while any supernode is down. A series that is
thinned more often than that costs a call to every leader, for each leader and pass.

**What remains.** A new leader still waits only 3.2 s for the deletions that its predecessor knew of. To wait for all would stop S3's overwrites after any
failover while another supernode is down.

**The test** is `r24_a_removal_waits_for_every_leaders_word_however_old_the_reliance_is`.
