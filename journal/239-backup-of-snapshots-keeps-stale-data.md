# Backups of snapshots kept stale data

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

**What is left.** A write that lasts over ten minutes.
