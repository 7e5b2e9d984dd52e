# 840. On an overlay, an old file that kept moving was left out silently

What this entry leaves open is ended by [1102](1102-moves-need-proof.md).

**How it showed.** A tester, on real processes, kept moving a file of an overlay's lower layer, from just after a backup had
begun. 25 of 40 backups lacked it, and exited with 0.

**Cause.** Only what is older than the backup is followed to the end ([770](770-backup-lets-go-of-what-leaves-a-moving-folder.md)), and age
went by the time of birth. The first rename copies a file to the upper layer, and it then has the copy's.

**Fix.** What looks new on an overlay is asked for its handle (`crates/os/src/layers.rs`), which says whether it comes from a
lower layer. If so, it is old. That takes no privilege.

The time of modification would miss a file that is also written, and would take for old all that is unpacked and deleted
again, which can fail the backup. It decides only where the overlay gives no handle.

**Tests.** `a_lower_file_that_keeps_moving_on_an_overlay_is_stored_or_named_as_missing` in `odd_files.rs`.
`an_ordinary_night_on_an_overlay_is_complete` has a log that grows and is rotated, and folders that are unpacked with old
times and deleted.

**Cost.** One more system call for each thing that is made during a backup, and two on an overlay. Before Linux 6.6, an
overlay gives a handle only with `nfs_export`. There, files that keep being unpacked and deleted can make a backup incomplete,
and a lower file that is written and also keeps moving can still be missed. No such kernel was tried.

**Still open** on such a kernel, though since [922](922-overlay-hard-linked-file-counts-as-new.md) only for a file that first moves after the second scan,
and whose name is taken or whose folder had moved. A seccomp filter that refuses the handle shows it here, within three backups:
`tools/known-issues/client/backup-misses-a-moving-file-on-an-old-overlay.sh`.

**An attempt that was undone.** Where the overlay does not tell, everything counted as old. Then none of 40 backups lacked the file.
But ordinary nights failed, of which none had before: 38 of 40 with a queue of short-lived files, 39 with temporary folders, and 11
with a file that is saved by a rename. Each changed every half millisecond or so. That is worse than the bug, which takes a file that is first moved
during the backup, is written, and escapes again. A snapshot avoids both.

A file with a second hard link needed more: see [922](922-overlay-hard-linked-file-counts-as-new.md).
