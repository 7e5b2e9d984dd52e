# 2653. A neighbour, a `put` or a single file hid a missing mount

**Who found it.** An independent test of the clients, on real processes.

**Neighbours.** One token's `uid/DATE/1001` and `uid/DATE/1002` passed for one series with times of day, and so did `home/jan/DATE` and `home/may/DATE`. Each was
checked against the other, so a failed mount and a forgotten secret went unnoticed, and the other tree was refused every night.

To prefer a version that differs only in its date lost: a timer's random minute comes again, and the check would go by a night of weeks ago. Instead, keys that
share two dates are two sources, and so are keys with different words that share one. Otherwise both the newest and the newest with the same time are checked, so whoever gives a mount up may have to say so again when a time recurs. On the first night nothing can tell
1002 from two minutes past ten, so that takes `--allow-empty` or `--unsealed` once.

Such a neighbour also freed what an interrupted backup had stored. That is now kept if the dates are equal, or if the new key's number comes on other dates too.

**A new token** saw none of the old one's nights if the keys had a time of day, just when a new configuration is likely to lack the secret. Other tokens' keys of other dates now count
until it has one of its own. A new host whose number looks like a time may so need the option once.

**A mount above the top,** as `/home` is for `/home/alice`, was never expected. A fact of the root now says how far up it lies. That was first in the metadata, where a new secret hid it. To
record only that the top is not on `/` would miss a mount within another.

**A new disk passed for the old one** under `--exclude lost+found`, since all that it held was left out. That now excuses a mount only if every name in it would be.

**Both checks ignored `--base`, and went blind once the two nights that the hints name were removed.** They now look at the named key, and a gateway lists the series in that case.

**A `put` to the key** left no directory among the offered bases, which was taken for a first night. The key's versions are now listed then.

**A file that is mounted by itself** was not marked. The scan now asks the kernel, which costs each file one more system call.

**With `-x`,** a bind mount of the same disk was expected for ever, though that option is the advice for mounts that come and go. It is now given up with its folder.

**Tests,** in `volumes.rs`: `a_neighbour_whose_name_looks_like_a_time…`, `a_new_token_misses…`, `a_mount_above_the_top…`, `a_mount_is_missed_after_a_put…`, `a_backup_of_one_file_system_misses_no_mount…`.
