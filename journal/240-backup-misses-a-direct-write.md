# A backup missed a direct write

*2027-01-05*

**How it showed.** An `O_DIRECT` write began before one backup and landed after it. All later backups missed it.

**Cause.** Nothing that a reader can call waits for a direct write.

**Fix.** The second reading of [239](239-backup-of-snapshots-keeps-stale-data.md).

**Test.** `odd_files::a_write_that_lands_after_its_file_was_read_is_backed_up`.

**Cost.** As there.

**What is left.** One write that lasts through two backups.
