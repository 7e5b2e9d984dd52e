# 1105. A mount that came late was forgotten, and a remote file was believed

Both are holes in [1104](1104-three-unsafe-defaults-of-directories.md), found by scripts that ran the real program.

## What is a mount point

A drive was mounted just after a backup began. The second scan stored its files, but the merge kept the old entry of the
directory, by the rule that what an unmounting uncovers must not win. That rule could not tell coming from going. So the
mount point had no mark, and the next `--replace`, with the drive missing, deleted the only copy. The same rule gave the
directory the mode of the covered one, and let a covered file win over the drive's file of that name.

Carrying only the mark over would have left those two. Now all under a directory that has become a mount point is taken
from the later scan, and the mark stays if any look found a mount. That includes the listing, since an automounter
mounts when the directory is opened, and may have let go before the backup ends.

The mark also went by the device number, so an emptied subvolume of btrfs failed every later night. It goes by the mount
alone. Before Linux 5.8 the device stands in for that.

## Files on a server

A program on the far side of FUSE wrote a file through `mmap`. No time moved and no lease could tell, so it was read once,
and stored torn with exit 0.

| Option | Verdict |
|---|---|
| Read twice what has a recent time | A page that stays dirty keeps an old time, and a FUSE server may give any. |
| Read twice on FUSE and SMB only | A server of NFS has programs of its own too (reasoned; this kernel has no NFS). |
| Read twice whatever is not on a known local file system | Chosen. |

A file whose two readings agree and whose times stood still keeps its stamp, or NFS would be read whole each night.

**Cost.** Twice the reading on such file systems: for changed files on NFS, and for all on SMB, FUSE and images such as
squashfs. Not measured. A file that says something else at each reading counts as torn.

## Containers

With `/sys/dev/block` hidden, each new mount namespace read an unchanged tree whole. The device is now looked for in
`/sys/class/block`, at one small read for each block device and file system.

**Tests.** `volumes.rs` and `restless_trees.rs`. A FUSE server does the mounting, so no test depends on timing.
