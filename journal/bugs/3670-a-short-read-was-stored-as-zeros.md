# 3670. A short read was stored as zeros, and other tries at the newest rules

The rules of [3490](../3490-a-sources-failure-never-passes-for-its-end.md), [3494](../3494-an-erasure-names-the-versions-that-keep-deleted-bytes.md),
[3520](../3520-a-command-succeeds-once-its-rule-holds.md), [3521](../3521-a-report-is-a-lower-bound.md) and [3600](../3600-one-commit-check.md) were read for
ways to break them, and tried on real processes of e581ca53. Each find passes without its trigger.

## Found

**`put` stored zeros, exited 0, and `--replace` deleted the good version.** After a short read, FUSE fills the rest of its cache's pages with
zeros, and cuts the file's size. It keeps the size if that was asked for during the read, as `ls -l` does. For a file of 50 MB, `put`'s own
threads were enough. The earlier tests' server had one thread, and so never met this. `put` read the file twice, but dropped the cache only for
devices, and read a small file without blocks only once. It now drops a share's cache as `backup` does, and reads only the kernel's own files once.

**The same, if every reading is short at one place, was left open,** for `backup` too, until [3920](../3920-direct-reads-on-fuse-and-their-proof.md). Both readings then get the same zeros.

| Option | Why it was not built |
|---|---|
| `O_DIRECT` for the second reading | The likely cure. But each file system has its own rules for alignment, and no SMB or NFS server was at hand. |
| Distrust zeros at the end of a page | Ordinary files have them. |

**An attribute that was listed and gave `ENODATA` was left out in silence.** The attributes are now listed again. One that is listed four times
and never found counts as unreadable.

**`gc --erase` exited 0 while an open S3 upload had all of a deleted object,** as after a client has died and tried again. It had only warned. It now
names the object and exits 1. To abort such uploads would end those that are running.

## Held

- Erasure after a ranged copy of a part, and after an overwritten object.
- 60 random sparse files, some with hard links, on a share that tells of no holes.
- `--require-secret` exits 75 with one node paused. A backup that was running is refused after `domain rm`.
- On five hosts of three nodes, a backup succeeds with the write margin's three nodes dead.
  After a fourth had died the margin was 2, and versions restored with two more dead.
- Eleven forms of an S3 host. Only addresses and single labels were served.
- Ten nights of sealed and plain deltas on 15 nodes, with up to three killed or paused, the cache deleted, and five killed during a backup.
  All 20 versions restored, and no disk or cache had the sealed text.

**Only read:** the walk of the commit check, beside the old one. No block is checked less. **Not tried:** hard links on NFS, which this kernel lacks, and lost blocks under shared deltas.
