# 2653. A neighbour, a `put` or a single file hid a missing mount

**Who found it.** An independent test of the clients, on real processes.

**Neighbours.** One token's `uid/DATE/1001` and `uid/DATE/1002` passed for one series with times of day, and so did `home/jan/DATE` and `home/may/DATE`. Each was
checked against the other, so a failed mount and a forgotten secret went unnoticed, and the other tree was refused every night.

To prefer a version that differs only in its date lost: a timer's random minute comes again, and the check would go by a night of weeks ago. Instead, keys that
share two dates are two sources, and so are keys with different words that share one. Until then both are checked. On the first night nothing can tell
1002 from two minutes past ten, so that takes `--allow-empty` or `--unsealed` once.

**A `put` to the key** left no directory among the offered bases, which was taken for a first night. The key's versions are now listed then.

**A file that is mounted by itself** was not marked. The scan now asks the kernel, which costs each file one more system call.

**With `-x`,** a bind mount of the same disk was expected for ever, though that option is the advice for mounts that come and go. It is now given up with its folder.

**Tests,** in `volumes.rs`: `a_neighbour_whose_name_looks_like_a_time…`, `a_mount_is_missed_after_a_put…`, `a_backup_of_one_file_system_misses_no_mount…`.
