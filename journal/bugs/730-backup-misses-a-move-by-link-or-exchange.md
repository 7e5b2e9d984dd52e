# A backup missed what moved by a link or an exchange

*2027-01-05*

**How it showed.** A file kept moving by `link` and `unlink`, as mail does. Or, without fanotify, a folder kept changing
places with a new one by `RENAME_EXCHANGE`. Some backups lacked it, and exited 0.

**Cause.** The watches of [257](257-backup-drops-a-folder-that-moves-twice.md) passed over a new name unless it was a
directory's. And inotify reports an exchange as two moves, of which the second seemed to take away what the first had brought.

**Fix.** Every name that is made is looked at, and only its deletion calls that off.

**Tests.** `changing_sources::files_that_keep_moving_by_link_and_unlink…` and
`without_fanotify_a_folder_that_keeps_changing_places…`.

**Cost.** An `open` and a `stat` of each file that is made during the later scans. Beside seven processes that made
files without a pause, a backup took 4 to 10 s instead of about 3, with a debug build on a busy machine. Without fanotify, it
fails if names keep being made faster than it can look at them. Root's backup then relies on fanotify, which reports no links.

**What held.** A tree of 10,000 directories on ext4, XFS and btrfs, for root and for an ordinary user. Unchanged, none of it was
read from the third backup on. With `--replace`, it was complete while logs grew and were rotated, and files and
folders were made, replaced and deleted without a pause.
