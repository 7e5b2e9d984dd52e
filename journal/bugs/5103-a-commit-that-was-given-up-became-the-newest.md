# 5103. A commit that was given up became the newest version

**Who found it.** A record of clients under faults, on two real grids, and a reading of the code for one grid.

**How it showed.** Monday's commit waited in a frozen node while its client gave up. Tuesday's backup succeeded. After the thaw, Monday's was the newest,
and a small one was dated by that moment too.

**The cause.** A request is valid for two epochs, whatever has happened to its key. A backup of under a second did not wait for its starting time.

**The fix.** The leader refuses a commit if the key has got a version, since the backup began, that the same machine made over a second later by its uptime. A client that
still waits reads its uptime again, and sends a new request. Every backup now has its starting time before it commits, which can cost a small one a call.

A swap on the newest version would have covered two machines that share a key too, but costs each backup a lookup, and lets one writer of a busy key win a batch.
A client of 1870718e that is overtaken in this way while it waits fails, and the later backup stands.

**The test** is `r2_a_commit_that_a_later_one_has_overtaken_lands_only_if_its_client_still_waits`.
