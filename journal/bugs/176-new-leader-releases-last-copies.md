# 176. A new leader released last copies

**How it showed.** After four disks were lost, an old disk came back with ninth fragments in containers that had since
been compacted. A restart of the leader deleted them. So did the old disk's return before the four had been given up.

**Cause.** A leader took "no survey yet", and a survey that still counted dead owners, for "no lost blocks".

**Fix.** A disk that is not the slot's owner deletes a container only once the leader has ruled out a loss. That takes a
survey of its own with no block out of reach, no block recorded as lost, no open report of a bad fragment, and a read
just now, under the surveyed mount, from 9 owners and from 9 holders of each container. Otherwise the disk asks again.

A disk that is made the slot's owner again still deletes such containers, as R20 says.

**Tests.** `r20_a_leader_that_has_yet_to_survey_…` and `r20_a_leader_whose_peers_have_died_…`, in
`tools/sim/tests/terms/evidence.rs`.

The simulator checks every release against the disks (`check_release`). A block of a last batch that was never found
whole, whether it is unconfirmed or recorded as unacknowledged, has never been rewritten, and so protects only its own
container. The check does not take that on trust: the asking disk's own log must not place the block in a released one.

**Cost.** A release for a disk that is not the owner costs a read on each holder, in place of one. `CheckDisk` answers
with the mount, so the peer protocol is 7. Speed: not measured.
