# 1222. A changed file is read once, unless a snapshot could pass for its file system

Narrows [239](bugs/239-backup-of-snapshots-keeps-stale-data.md) and [240](bugs/240-backup-misses-a-direct-write.md).

**Problem.** `backup` read each changed file on two nights, so its second night read a whole unchanged tree. Small files were then packed with other
neighbours, and stored a second time.

**What the second night guarded against,** and what else does by now:

| A write that has set the times and lands late | Guarded by |
|---|---|
| On a live local file system | The lease: a file with a writer keeps no stamp (240) |
| In a snapshot of btrfs | The extents in the stamp (239) |
| In a frozen snapshot | The freeze, which waits for it |
| In any other snapshot that is mounted anew | The volume's id ([1103](bugs/1103-stamps-hold-on-one-volume.md)) |
| In a snapshot that passes for its original: after a restart, on a server, under an overlay, or received by ZFS | Only the second night |

**Rule.** One reading is enough on ext4, XFS, btrfs and F2FS, unless the machine has restarted since. The root records the same as before. A file that two
backups have seen on one mounting counts as read twice, as it did: if that mounting was a snapshot, its second reading gave the same bytes anyway.

**Small files** that still need a second reading are compared with the previous version, and stay in their place if they are the same.

| How to compare | Verdict |
|---|---|
| A hash of each file in the catalog | Changes the format, and a tree would give another catalog on each of its first nights. Healing needs the same. |
| A hash in the client's cache | Laptops would have it, but containers on an overlay mostly have no home folder. |
| Read them in their old order | Each changed neighbour still spoils a leaf of 64 KiB. |
| Hash the leaves that the files give whole, and fetch the others | Chosen. It needs no state. It downloads about a leaf for each file that has changed again. |

**Tests.** Two tests imitated a late write by changing an image under a mounted file system, which no writer can do. They now restart the machine in between,
which is the case that they stand for. A real direct write that lands between the first two backups has a test of its own.
