# 3300. A folder that was just deleted passed for an old one

**Who found it.** `an_ordinary_night_on_an_overlay_is_complete`, which failed once on a busy machine with
`"./unpacked106/deep": it was moved each time that it was to be read`.

**Cause.** A later scan looked at a name, and then asked by that name when the thing was made. If it had been deleted in between, nothing
answered, and its time of modification stood in. What `tar` has just unpacked then counted as older than the backup, and as on the run. Once that
had happened twice to one inode number, the backup was incomplete. Had another thing taken the name, an old one could have passed for new.

**Fix.** A later scan opens the thing once, and asks the descriptor for both.

**What failed.** Delaying every `name_to_handle_at` by 0.3 or 3 ms only kept the search from catching up. Delaying the `statx` of that one name by
30 ms gave 6 incomplete backups of 6, and none with the fix.

**Test.** `what_is_unpacked_and_deleted_while_its_age_is_asked_is_not_missed`.
