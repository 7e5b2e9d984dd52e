# A backup dropped a folder that moved twice

What this entry leaves open is ended by [1102](1102-moves-need-proof.md).

*2027-01-05*

**How it showed.** A folder was renamed back and forth every 5 ms in a tree of 300 others, on a busy machine. Of 200
backups, 88 lacked some of its files with exit 0.

**Cause.** [233](233-backup-drops-a-renamed-folder.md) followed only what the first scan had seen. If the folder escaped
that scan's listing, and was moved again before the second scan's files were read, they were left out.

**Fix.** All that is older than the backup is followed, whichever scan finds it first.

**Test.** None of its own: nothing can hold a backup between its second scan and that scan's reading. The same 200
backups now gave 109 failures, 85 whole versions and 6 that lacked files.

**Cost.** As in [255](255-backup-takes-deletions-for-moves.md).

**The second fix.** To a scan, a folder that keeps moving looks just like one deletion after another, and an ordinary
night must not fail for those. So from the second scan on, inotify watches each directory from before it is listed
(`directory/moves.rs`). Whatever is older than the backup and has arrived somewhere is followed like what has gone. A
folder counts as stored only once it has stayed in its place through a scan and its reading.

**Test.** `changing_sources::a_folder_that_keeps_moving_is_stored_whole_or_named_as_missing`.

**Cost.** A watch for each directory during those scans (not measured). A folder that never rests makes each backup
incomplete.

## Attacked

Two ways still lost the folder with exit 0. It lay in a new folder, which moved and was not followed since it was new.
Or it moved from one directory that had only just been made to the next, so that no watch was in time.

**Fix.** A new directory that has moved is searched for older things, which are then followed. And root's backup also
asks fanotify, which reports each move on a whole file system (`os/renames.rs`).

**Tests.** `changing_sources::what_lies_in_a_new_folder_that_keeps_moving_is_stored_or_named_as_missing`, and
`a_folder_that_keeps_moving_into_new_folders_is_stored_or_named_as_missing` beside it.

**Cost.** During the later scans, the kernel keeps an event for each file that is renamed on the file system, and each is
opened once (not measured). The file system cannot be unmounted meanwhile, except lazily.

**What held.** Rotated logs, queues, files that are replaced without a pause, and temporary folders that are renamed, held
open or moved out of the tree failed no backup with `--replace`.

## Without fanotify

A folder still hid from an ordinary user's backup if it moved from one new directory to the next, or among those for which
no watch was left.

**Fix.** Inotify also reports new directories. After each later scan they are watched and searched, again and again, until
none is left that has not been: at that moment nothing can be hiding. Temporary folders allow such a moment. Directories
without a watch must have kept their ctimes, and half of the watches are kept for those that have changed during the
backup. Only a scan with that certainty ends a backup. If the sixth has none, or is the first with it and still lacks
something, the version is incomplete. Fanotify now
only stands in for it, and not if its handles cannot be opened, which was passed over in silence.

**Tests.** `changing_sources::without_fanotify_a_folder…` and `with_too_few_watches_a_folder…`; and
`an_ordinary_night_is_complete_without_fanotify…` for what must not fail.

A folder that had stayed in its place through one scan was not followed again, though what was still missing could have
moved into it since. Now it is. That was found by reading, and has no test: nothing can hold a backup between two scans.

**Cost.** A thread that reads the events, and a search of each new directory (not measured). Without fanotify, a backup now
fails if directories keep being made faster than it can look into them, or if a tree has more directories than a quarter of the
user's watches, and ever other ones change during each of five scans.

**What is left.** Moves by another client of a network file system, of which this machine is not told. To it they are
just like that client's temporary folders. It could only fail every backup of a share that others keep changing, and an
ordinary night must not fail. Back such a share up on its server, or from a snapshot.
