# 3151. The guards knew only some forms of date

**Found by** two independent tests of the clients. Under keys such as `db/202701`, `01/DATE`, `27-01-04` or `DATE_03`, a forgotten secret stored plain text, and a missing mount
passed, both with exit 0. So did an empty dump under any dated key, and `overdue` called its job done.

**Cause.** The first two guards looked for an earlier night only among keys that differ in what the patterns take for a moment. The third looked only at the key itself.

**Fix.** More patterns lost: `202701` and `01` may as well be hosts. Instead, keys are *kin* if they are equal but for any numbers, and a key that has no series of its own goes by
its kin:

- **Secrets.** A sealed version leaves a hint that all its kin share, and no plain one displaces. If a plain backup is offered that, it lists the kin, of its own token if there are
  any. It is refused if the newest is sealed, or the newest of those that differ in the same, fewest, numbers.
- **Mounts.** A backup records a hash of its path, after the other fields of its metadata. The newest of the kin that has the same machine and path counts as the backup before.
- **Empty input** is refused if the series' last night has data. Kin do not count, since numbered objects may well be empty.

**Cost.** A plain backup beside sealed kin of its token needs `--unsealed`: once if its key stays or has a known date, and else each time. A small plain `put` of a new key with a
number asks for hints. The first directory of such a key lists the keys that begin like it, and an empty dated `put` lists its series.

**What is left.** A key that comes again, as `db/01` does each month, goes by its own last version: nothing tells it from a host. Kin that are out of reach, or were stored before this
change, are missed. So is the mount of a directory whose path changes along with such a key.

**Tests.** `a_secret_is_missed_whatever_form_the_keys_date_has`, `a_mount_is_missed_whatever_form_the_keys_date_has_and_not_in_another_directory` and
`an_empty_dump_does_not_follow_a_night_with_data_under_a_dated_key_unless_that_is_meant`.
