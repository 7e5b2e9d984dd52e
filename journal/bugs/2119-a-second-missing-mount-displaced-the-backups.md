# 2119. A second missing mount displaced the backups that had it

**Found by** an independent test of the cures for missing mounts.

**How it showed.** A stick was mounted during one backup, so all later ones lacked a mount. Then the data mount failed too, and those
nights displaced every backup of its files.

**Cause.** A root does not say which mount it lacks, so all such versions had one grade.

**Fix.** A version that lacks a mount, or may, displaces none. Storing the set of missing mounts would let equal ones displace each
other, but would put paths, or their hashes, outside the seal.

**Test.** `a_worse_night_does_not_displace_a_backup_that_is_merely_torn_or_incomplete`.

**Cost.** Such versions pile up until the mount is back, or its absence is accepted.
