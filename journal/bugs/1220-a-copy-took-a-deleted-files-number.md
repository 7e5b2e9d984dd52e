# 1220. An overlay's copy took the inode number of a deleted file

Ends [1107](1107-an-untraceable-file-is-lost-until-a-scan-is-exact.md), whose rule closed only half of the hole.

**Cause.** A thing that keeps moving counts as safe if the backup has kept an entry with its device and inode. That is sound for what is older
than the backup, which has had its number all along. But moving a hard-linked file of a lower layer makes a copy with a *new* number, and ext4 gives out
the number of a file that was deleted. If the backup had kept that file, it took the copy for stored. The test that failed has a queue of short-lived
files, so its backups keep many deleted ones. That run left no record: this cause was found by reading, and is shown to give its symptom.

| Interleaving, in `source/tests/overlay.rs` | Before 1107 | With 1107 | Here |
|---|---|---|---|
| The file is read, is moved, and another takes its name | Exit 0 without it | Named as missing | The same |
| It is moved before the first scan sees it, and keeps moving | Not run | Exit 0 without it | Named as missing |
| The same, but it comes to rest | Not run | Exit 0 without it | Stored |

**Options.**

| What tells the copy from the deleted file | Verdict |
|---|---|
| The time of birth | Both can fall into one tick. And any lower file gets a new one when it is copied up. |
| The handle, which has the inode's generation | The copy's changes when the kernel drops it from its cache, so its escapes would be counted under two names. |
| Nothing: such a number proves nothing | Chosen. |

**Rule.** Until a scan has seen all moves, a number that turns up on a file born on an overlay during the backup is taken from all earlier entries.
So such a file is safe only once a scan has read it and it has stayed in its place, as with a directory. After that scan every copy that matters has
its number for good, and a later copy's original has been seen, for which 1107's rule holds.

**Cost.** A file that is made or copied up on an overlay during the first scan is read again by the second.
