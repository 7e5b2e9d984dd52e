# 3890. `--replace` proved a backup whose path was out of reach

**Symptom.** While the trail of its path could not be read, `backup --replace` compared its mounts only with its series, and
counted as proved. It displaced older versions, though it lacked a mount that another key's last backup had.

**Cause.** [3430](../3430-a-series-is-stated.md) exempted `--replace`, since what that deletes has been compared. But a
version that is proved displaces more than its own key.

**Cure.** The exemption is deleted. Such a backup is stored and unproved, and with `--replace` it exits 1, as after a late start.
To delete only the key's own versions would have kept the exit code, but needs a root that replaces and yet is unproved.

**Tests.** `a_backup_whose_path_is_out_of_reach_displaces_nothing_and_hides_no_mount` failed before. The test of an outage in
`volumes.rs` had demanded exit 0. It now also accepts exit 1 if the version is stored, with that very warning.
