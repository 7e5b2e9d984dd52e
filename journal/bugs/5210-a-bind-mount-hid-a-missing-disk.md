# 5210. A bind mount hid a missing disk

**Found by** a test of directories on real processes, with a data disk's folder bound into the tree as Docker does.

**How it showed.** The disk was not mounted, so the bind showed the root disk's folder, with one fresh file. The backup exited 0, and
`--replace` deleted the version with the data.

**The cause.** The guard asked only whether some mount with a file was there.

| Option | Verdict |
|---|---|
| Record the device | Each snapshot has another. |
| Record the mount's root within its file system | Snapshots of btrfs and volumes of pods have a new one each time, at the same depth. |
| **Record that root's depth, and whether the file system is that of `/`** | Built. A mount that goes deeper, or falls to `/`, is missing. |

It misses a folder beneath that is no deeper and not on `/`, as where the disk was a subvolume. A volume that is moved deeper on purpose needs
`--allow-empty` once.

**Tests.** `a_bind_mount_whose_disk_is_missing_is_missed_at_within_and_above_the_top` in `grid/volumes.rs`, and that of `mount_sources.rs`.
