# 2070. A mount hides what lies under a key of two domains

**Found by** an independent test of `mount`. `web1/etc` gave an I/O error if two domains had `web1`, and `web1/2` could
give either's bytes. Also, a read from a paused grid failed only after four timeouts.

**Cause.** A folder failed with the lookup of its own key. The mount tried again after any failure, and the kernel asks
twice.

**Fix.** Such a key is a folder without versions. A timeout stands for a second.

**Test.** `a_mount_shows_what_lies_under_a_key_that_two_domains_have_and_neither_of_those`. The wait is a matter of
time, and was checked by its reproduction alone.
