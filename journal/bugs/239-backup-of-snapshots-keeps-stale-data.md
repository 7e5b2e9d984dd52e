# Backups of snapshots kept stale data

What this entry leaves open is ended by [1103](1103-stamps-hold-on-one-volume.md).

*2027-01-05*

**How it showed.** A btrfs snapshot caught a `write` half way, with the file's final times. No later backup read the
file again.

**Cause.** The backup waited for writers on the snapshot, where there are none, and believed the stamp for ever.

**Fix.** `directory/trust.rs`. A file that changed within ten minutes of the last change on its file system is believed
only once two backups have read it under one stamp, and on another snapshot only once it has been read on two. That
state is in the root's metadata, as two ctimes, so that the same tree still gives the same catalog.

**Test.** `odd_files::a_write_that_lands_after_its_file_was_read_is_backed_up`.

**Cost.** Such files are read twice, so a tree that has just been copied is read in full twice. A backup of d86f5c5
restores, but the next one reads all files. About 45 bytes in each root.

**A write of over ten minutes** was left at first. Now every file that has changed since the previous backup is recent,
and without a previous backup every file is.

**Test.** `odd_files::a_write_that_began_long_before_a_snapshot_is_backed_up`.

**Cost.** Each night also reads what changed the day before, and the backup after a full read is one too. The root's
metadata has one more number, so the first backup after one of c390f14 reads all files.

**One write that is under way in two snapshots in a row** was left after that. All that `stat` says of the file is then
the same in those and in the third, and a snapshot has no writers to ask about. But btrfs writes new data to new places. So in
its snapshots, a hash of what `FIEMAP` tells is mixed into the stamp (`os/extents.rs`). Data that lies in the metadata has no
place, and is hashed itself. A file that is overwritten in place (`chattr +C`) keeps no stamp.

**Test.** `odd_files::a_write_that_lasts_through_several_snapshots_of_btrfs_is_backed_up`, with a real write.

**Cost.** In a subvolume that was made as a snapshot, each file is opened each night: 10,000 unchanged files took
1.4 s instead of 0.8 s, with a debug build on a busy machine. Files with `+C` are read
each night, all files once after this change, and again those that a balance has moved. The catalog's format is the same.

**What is left.** Such a write, in snapshots of a *device* that are taken without freezing its file system. LVM does freeze it,
which waits for all writes. The expected failure shows an image of ext4 in which every byte outside the file's data is as in
one with an unchanged file, its extents too. So no evidence can tell the two apart: only reading every file each night would
notice, which is what `--read-all` does. Nor can a backup choose that by itself, since such a snapshot looks like the
device itself. Bcachefs, whose snapshots may be like those of btrfs, has not been tried.
