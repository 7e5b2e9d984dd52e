# 1103. A stamp is believed only on the volume on which it was read

Ends [239](239-backup-of-snapshots-keeps-stale-data.md).

**Problem.** One write that lasts through two snapshots of a device leaves a file with its final times and stale content.
Nothing inside the file system tells such a snapshot from the original, not even its UUID. But an unchanged local tree must
stay cheap, also after a restart and in a new mount namespace, which systemd gives to many services.

| What identifies the volume | Verdict |
|---|---|
| The file system's id, as before | A snapshot has the same. |
| Boot id and `STATX_MNT_ID_UNIQUE` | Safe, but reads everything in each namespace and after each restart. It is the last resort without sysfs. |
| The device's `diskseq` | Misses a device that stays attached while new snapshots are copied onto it, as on a SAN. |
| The inode number of `/sys/fs/ext4/DEVICE` and its like | New for each superblock that is read, and the same in all namespaces. Chosen within one boot. |
| The device's serial number, WWID or LVM UUID, down the stack | Chosen across boots, for a writable superblock only, since snapshots are mostly mounted read-only. |

An overlay is the sum of its layers. The ids go into the root's metadata and not into the stamps, so that one tree still
gives one catalog, which healing needs. They are summed into 65 groups by path: the metadata stays under 1.5 KB, and one
changing mount does not have the whole machine read. `read_here_from` is gone.

**`--frozen-snapshot`** is a volume like any other, shared by all backups that are given it. A first thought was to let
the flag vouch for whatever came before. But the harm is in last night's reading, of which tonight's flag says nothing.

**LVM and ZFS get no proof by themselves.** `lvcreate` freezes only a file system that is mounted straight on the origin,
on that machine, and the snapshot does not record whether there was one. ZFS dates a mapped page when it is dirtied and
writes it later, so a snapshot can fall between. Neither could be tried: this kernel has no device mapper and no ZFS, and
the naming of stacked devices is tested on an imitation of sysfs. A live dataset of ZFS goes by its id. Snapshots of
bcachefs share their device, mount and inodes with the original, so it is read each time.

**Mapped pages under an overlay.** A `volatile` overlay ignores `syncfs` and `fsync`, and one on tmpfs has no clean pages,
so a second write moved no time. Reading the mount's options would not show the kind of a hidden upper layer. `FIEMAP`
with `FIEMAP_FLAG_SYNC` does both jobs: the overlay passes it to the real file, where it cleans the pages, and tmpfs
refuses it. So do ZFS and squashfs, whose files under an overlay are then always read.

**Another client's cache** on NFS has no cure: the bytes are in that machine's memory, and no request of the protocol
fetches them. When they arrive the server moves the ctime, so the next backup reads them. This was reasoned, not run.

**What is left.** A snapshot that passes for its original (docs/directories.md lists how). Reading each changed file
twice still covers all but a write that lasts through two backups.

**Cost.** The first two backups after the upgrade read everything. So does the one after a local disk has been unmounted
and mounted again, and one of a new snapshot of LVM or ZFS without the flag. They send no more than before.

**Tests.** `volumes.rs`. A restart is imitated by another boot id and a new mount.
