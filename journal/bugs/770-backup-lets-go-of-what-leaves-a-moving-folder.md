# A backup let go of what left a moving folder during its last scan

*2027-01-06*

**How it showed.** The test suite found it, once, on a busy machine:
`changing_sources::what_lies_in_a_new_folder_that_keeps_moving…` got a version with exit 0 and none of its 20 files. With the
folders moved at random after each listing, and no grid, about 2 in 1,000 backups did the same.

**Cause.** What escapes for the first time in the sixth scan is let go, since it must have been deleted or brought in from
outside ([257](257-backup-drops-a-folder-that-moves-twice.md)). But an old folder that moved stood for all that it held. It hid
the project from five scans. In the sixth, the project left it, which was the project's first escape. The folder was
listed, and so counted as stored.

**Fix.** A folder that has moved is searched to the bottom, whatever its age, and each old thing in it is followed by its own
inode. So a scan that has seen all moves has either kept each thing or counted an escape, as that rule had assumed.

A review of the code found more gaps in the same argument. All are closed:

- A file that had been read was dropped if it moved during the last scan and another took its name. So was an empty folder
  that moved. They are now named as missing.
- Something could leave a folder after fanotify's events had been read, and before that folder was searched. The events
  are now read again until they name no further directory.
- The kernel shows a move a moment before it reports it. It holds the directory's lock until then, so after each look the
  directory is read once more, which waits for the lock.
- The search passed over a directory that it could not open or list. It now leaves the scan uncertain. So does a
  directory without a watch, if its ctime was taken within a tick of its last change.
- A file that came from a watched directory was taken as seen, though that directory might have escaped. That shortcut is gone.
- A later scan counted as exact if nothing changed until its reading began. Now nothing may change until that has ended.
- A file that fanotify had named was taken to be outside the tree if the kernel had dropped its name from the cache.

**Tests.** `source::tests` in `crates/directory` change a tree at chosen moments of chosen scans. The first is this
bug, and the second the file that loses its name. `renames::tests` in `crates/os` has fanotify's gap. The last five
gaps have no test, and were not seen to lose anything.

**Cost.** A folder that moves during a later scan is searched on one thread. The later scans keep a set of all
inodes, and read each changed directory once more. On a tree of 100 directories with a rotated log, a queue or temporary folders, 6 to 12 %
fewer backups ended in a given time (a debug build on a busy machine), and none of 2,967 failed. A file that is renamed without a
pause can now fail a backup that has no fanotify.
