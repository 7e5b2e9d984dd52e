# 4921. Old versions lost their place in a trail

**Found by** CI, where a test of an old grid's upgrade failed once: one of three versions was not in its trail.

**Cause.** Since 346932e9 a step's time was cut to the guarded time. A grid that has been off for over an hour goes on from the map's
record, which is up to ten minutes older than its last versions. All their steps then got the time of their arrival. So their order was
chance, and two that came within a millisecond had one id, and the second replaced the first. A guard that the lost step had raised was down.
Two backups of one token that ended together could collide in the same way.

My first guess was that the status said "settled" before a leader had loaded its state.

**Fix.** A step keeps its root's time unless that is further ahead than the record can lag. A time that the leader chooses is later than any
that it chose before. Hints had the same cut, at one minute, and now share the bound.

**Test.** `the_dated_versions_of_an_old_grid_are_in_their_trail_once_it_has_settled` now checks the times and the order, and failed three times of three.
The collision of two chosen times has no test of its own.
