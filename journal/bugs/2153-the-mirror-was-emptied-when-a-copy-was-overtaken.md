# 2153. The mirror was emptied when a copy was overtaken

**Who found it.** Independent tests of deletion and of the operator's tools.

**How it showed.** With a key for each night, the source expired night 2 while it was being copied. The run deleted
night 1 all the same, and exited 0 with an empty mirror. The other way round, no deletion ever followed under a
lifecycle rule's marker.

**The cause.** A version that vanished was no failure. The only other guard wanted the key's own newest version at the
target, where a rule's marker never arrives.

**The fix.** The evidence is read first. Both grids are then listed again, and only a run that has copied all of both
listings deletes. Each deletion names a surviving copy of its key, and of its series under either grid's policy, if the
source still has any. Reasoning about that showed a third way to an empty mirror: the target's policy deletes the older
copy, and the source then deletes the spoilt newer one. That copy now stays and is named. To copy the older one again
unasked was rejected, since a tombstone does not tell a policy from an `rm`.

**What is left.** A listing is not one moment across supernodes. Both listings of a run would have to be overtaken by a
new key that replaces the last, and no policy may join those keys, for a series to be empty until the next run.

**The cost.** A run that deletes lists the differing days twice, and each losing series once.

**The tests.** `r23_no_deletion_follows_if_a_version_expires_while_it_is_copied` and
`r23_a_mirror_keeps_the_last_copy_of_a_series_whose_others_its_policy_has_deleted`.
