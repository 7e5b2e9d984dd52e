# 2401. Versions that lacked a mount piled up

**Found by** an older test, `a_missing_mount_retires_nothing_until_it_is_back_or_accepted`, after
[2119](2119-a-second-missing-mount-displaced-the-backups.md).

**Cause.** A root did not say which mounts it lacks, so such a version could displace none.

**Fix.** `Facts::mounts` is a hash of the mount points that it has and lacks. Versions with equal hashes displace each other. The
hash is keyed by the secret, so it tells a grid only that the set has changed. The rules run once for each set, so only a series'
newest 16 are told apart. Versions with older sets displace none.

| Option | Why it lost |
|---|---|
| A hash for each mount, so that a subset displaces too | A list without a bound in each root. Equality already bounds what each set keeps. |
| A random number, inherited while the set does not grow | A mount that comes and goes would begin a new group each time |

**Tests.** That one, and `versions_that_lack_the_same_mounts_displace_each_other_and_no_others`.

**Cost.** One byte in each root, and nine in those that may lack a mount.
