# 922. On an overlay, a hard-linked file that kept moving was still left out silently

**How it showed.** A tester, on real processes, repeated [840](840-overlay-moved-file-counts-as-new.md) with a lower file that had a second
link, and made the kernel drop its cache of names. 19 of 40 backups lacked the file, and exited with 0.

**Cause.** Without `index=on`, the copy of such a file is a file of its own. Its inode, its time of birth and its handle are those of
a new file, and what is new is not followed.

**Fix.** The backup no longer relies on telling the two apart. All files of an overlay count as old until a scan has seen all moves.
By then each old file has been kept, or its escape counted. If a hard-linked lower file is out of sight after that scan or a later
one, as when another file has taken its name, the same begins again. If too few scans are left for that, it is named as missing.

The time of modification was no cure, since it misses a file that is also written.

**Tests.** `a_lower_file_with_a_second_link_that_keeps_moving_is_stored_or_named_as_missing` and
`such_a_link_is_not_lost_if_it_begins_to_move_in_a_later_scan` in `odd_files.rs`. The fix also mends the case that showed 840 on a kernel before 6.6,
which is now `a_lower_file_that_is_written_and_keeps_moving_is_not_lost_where_an_overlay_gives_no_handles`. 840's expected failure has a narrower case.

**Cost.** On an overlay, files that are made during the first two scans are followed like old ones. So a busy tree takes up to
six scans where it took two, and such a file makes the backup incomplete if it keeps escaping. So does a hard-linked lower file that
is first changed in the last two scans. Each scan makes one more system call for each hard link, and two on an overlay, where later
scans also hold the paths of those links.

Unlike 840's attempt that was undone, this ends the doubt after one scan. None of 150 ordinary nights failed: 30 each with two kinds of queue, temporary
folders, a file that is saved by a rename, and a rotated log. They took 10 to 50 % longer, in a debug build on a busy machine.
