# 1102. Silence from the kernel was taken for "nothing moved"

Ends [257](257-backup-drops-a-folder-that-moves-twice.md) and [840](840-overlay-moved-file-counts-as-new.md).

**How it showed.** Behind a FUSE mount, a folder that kept moving cost a backup all 20 of its files, with exit 0. On an
overlay without handles a file was lost within three backups. inotify takes a watch on such a directory, and then says
nothing.

**Fix.** A watch counts only on a list of local file systems, and on overlays that give handles. Any other directory is
unwatched, for which the rule existed: it keeps its ctime through a scan, or the version is incomplete. Those ctimes are
asked for with `AT_STATX_FORCE_SYNC`, since NFS and FUSE answer from a cache for up to a minute. The four lists of magic
numbers became one table, `os/file_system.rs`.

840 had undone such a fix because busy trees then fail. That price is now paid, and `--allow-changing` is the way out. The
version is stored even under `--replace`, or a busy share would have no backup at all. A file that is *known* to have
escaped stays a loss with the flag.

**What failed.** A quiet bindfs tree was called restless. Its `lost+found` had a ctime of a whole second, under two
seconds old, which proves nothing, and all six scans fitted into that time. A scan now waits out the tick first.

**What is left.** A server that does not move a directory's ctime, or whose clock is so far off that a change in the
same tick is not suspected, gives false proof.

**Cost.** A prototype on FUSE failed none of 10 backups with a new file each second, and 6 of 10 with one each 50 ms. One
more `statx` for each directory, and on NFS a request for each name (not measured; this kernel has no NFS).

**Tests.** `restless_trees.rs` has both former reproductions.
