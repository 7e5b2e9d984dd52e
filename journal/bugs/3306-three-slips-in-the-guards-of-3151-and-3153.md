# 3306. Three slips in the cures of 3151 and 3153

**Who found it.** An independent test of those fixes, on real processes.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| 110 of 500 hosts stored plain text with a forgotten secret | All tokens shared the limit on hints under one stem, and a token with a prefix can use only its own | The limit counts for each token | `the_last_host_of_a_fleet_learns_of_its_own_sealed_night_too` |
| Sources that were mounted at one path in turn were incomplete each night | The newest of the kin counted, whichever numbers differed | A mount is expected only if all the nearest lines of kin expect it | `sources_that_are_mounted_at_one_path_in_turn_do_not_inherit_each_others_mounts` |
| `diff` printed `?` for deleted files, and a mount gave errors for empty folders | Unread attributes passed for unread content | They are told apart | `what_is_absent_from_a_folder_whose_attributes_could_not_be_read_is_absent` |

Taking the line whose newest version is oldest lost: under `01/31`, that is the same day of last month, and a mount that was given up since would be missed each night.

**Cost.** One leader gets a hint for each token's sealed backup under such keys. Where sources share a path and their keys have an unknown form of date, a mount that only one
of them has is not missed, as before 3151.

`--at "1.5 days ago"`, which [3302](3302-patterns-and-months-were-misread.md) had refused, works again.

**Two tests were put back,** after an independent review. The case of four disks in `unreadable_pages.rs` gives up all four again, and holds the term's end back meanwhile.
Seed 104 of `a_large_token_does_not_starve_a_small_one` is an ordinary test.

## The second fix is undone

An independent test of it found that under `srv/02/15`, last month's `srv/01/15` outvoted last night, so a volume that was added in between was not missed. A false alarm is the lesser
harm, so the newest of the kin counts again. That fix's test is an expected failure, and `a_mount_that_is_younger_than_last_months_backup_of_that_day_is_missed` guards the other side.
A cure for both would let a line outvote a mount only if a still older version had it. That takes more catalogs, and has not been built.
