# A restart on full file systems ended all reads

**How it showed.** Nodes that started on full file systems came up with their disks failed, and no backup could be
restored, however old.

**Cause.** Every mount writes: the replay of the journal, then the promises and the map. A disk that failed at that
joined no term. It also showed its files half replayed, without the newest fragments and perhaps with an old promise.

**Fix.** A mount whose replay fails, for any reason, lays the journal's edits over the files in memory. If the reason
was lack of space, it makes the journal durable in place, and goes on in the
[overflow](197-restores-stop-when-file-systems-fill.md). `inspect` reads a journal in the same way, which replaces the
code that recalled only appends.

**Test.** `r13_restores_go_on_after_power_cuts_on_file_systems_that_are_kept_full` in `tools/sim/tests/shortages.rs`.

**Cost.** Such a mount reads the journal up to five times, and keeps in memory the logs' edits and the fragments that
their containers lack. After a power cut, that can be as much as the kernel had not written back. Not measured.

**Not covered.** This was tried on tmpfs, ext4, XFS and Btrfs.
A file system that copies on write may refuse even the writes in
place, and the disk then stays failed until there is space. On Btrfs the journal and its overflow are marked NOCOW, but
containers are not, and the last direct write is written again too.

**Attacked.** A disk that started with no space and a corrupt promise counted as sound, but refused every term of that
chain, even once it had space. It now counts as failed, and so is mounted again until it can take a new id
(`r13_a_disk_that_starts_with_no_space_and_a_corrupt_promise…`). The older test that a failed disk's word proves no loss
had come to expect a good read, so `a_block_is_not_called_lost_on_the_word_of_disks_that_have_failed` now guards that.

`wrong_disks::on_btrfs_the_journal_is_overwritten_in_place` checks the mark on the journal of a running grid.
