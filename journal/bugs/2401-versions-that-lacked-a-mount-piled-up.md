# 2401. Versions that lacked a mount piled up

**Found by** an older test, `a_missing_mount_retires_nothing_until_it_is_back_or_accepted`, after
[2119](2119-a-second-missing-mount-displaced-the-backups.md).

**Cause.** A root did not say which mounts it lacks, so such a version could displace none.

**Fix.** `Facts::missing_mounts` has a hash for each, and a version displaces those that lack at least what it lacks. Over 8 get
one hash together. So do the unknown mounts of a backup that could not check them, by those that it has. The hashes are keyed by the
secret, so they tell a grid only how many are missing, and when that changes. The rules run once for each set, so only a series'
newest 16 are told apart. Versions with older sets displace none.

| Option | Why it lost |
|---|---|
| One hash of the whole set | Built first. The older test showed that a night with one of two mounts back then displaced nothing. |
| A random number, inherited while the set does not grow | A mount that comes and goes would begin a new group each time |

**A fault of the first version,** which an independent test found: a night that lacked the same mount and could not read a folder
displaced those that had the folder. Each further kind of flaw now counts as one more missing mount.

**Tests.** The older one, `a_missing_mount_hides_no_further_flaw_from_retention`, and `versions_that_lack_the_same_mounts_displace_each_other_and_no_others`.

**Cost.** One byte in each root, and ten for each missing mount.
