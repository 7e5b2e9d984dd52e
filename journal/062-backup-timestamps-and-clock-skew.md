# Backup timestamps and clock skew

*2027-01-04*

**The problem.** A root bore its leader's own time, "for people to read". But `expire --together` sorts keys by it, the
daily, weekly and monthly rules find their periods by it, and the S3 endpoint sweeps idle uploads by it. So one node
that came up with its clock years back had each backup whose key it led retired as the oldest, and one that ran ahead
had its backups take the places that `--keep-last` keeps. This was found by reading. The story
`four_wrong_clocks_do_not_put_backups_out_of_order` fails without the change.

**Options,** weighed on paper.

- Sort by key. That is wrong for `monday` to `sunday`, and mends only one of the three uses.
- Ask the peers for every root, as for a lock. That adds 24 messages and a round trip to each small backup.
- Check the leader's clock against the peers' now and then. Chosen.

**What was built.** A leader remembers the last median of nine, and when it had it by its monotonic clock. While that is
under a minute old and its wall clock is within ten seconds of where the median would be now, it uses its own clock.
Otherwise it asks again, and uses the median if it still disagrees. So with right clocks a root's time is what it was
before, and a supernode pays one round trip a minute at most; a leader with a wrong clock pays one for each root.

**Why the promises hold.** The time is chosen before the record is proposed, and is in the record, so replays agree.
Asking needs 9 peers, where the batch needs 12. Locks still ask afresh every time.

**Left as it is.** Backups under different keys that are made within twenty seconds of each other can still be dated in
the wrong order.

**What a review found.** The clocks were given 2 s even in a saturated grid, which now concerned every root. With each
message delayed by up to 1.5 s, 3 of 4 backups timed out that had all succeeded before. That wait is now stretched like
the others, and the 4 succeed again. A late answer is an old time. It ends no lock early, but a lock that is given as a
length may begin up to 16 s before it is taken, where that was 2 s.
