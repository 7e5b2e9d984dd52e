# A backup missed a direct write

*2027-01-05*

**How it showed.** An `O_DIRECT` write began before one backup and landed after it. All later backups missed it.

**Cause.** Nothing that a reader can call waits for a direct write.

**Fix.** The second reading of [239](239-backup-of-snapshots-keeps-stale-data.md).

**Test.** `odd_files::a_write_that_lands_after_its_file_was_read_is_backed_up`.

**Cost.** As there.

**A write that lasts through two backups** was left at first. Now a file keeps no stamp while it is open for writing,
which a read lease tells (`os/writers.rs`).

**Test.** `odd_files::a_direct_write_that_lasts_through_several_backups_is_backed_up`.

**Cost.** Four system calls for each file that is read (not measured). A file that a program holds open for writing is
read each night, even if it is idle. An open with `O_NONBLOCK` for writing fails during the microseconds of the lease.

**Where no lease can be had,** such a write was still missed. Now overlays are asked for one too. And without an answer, a
file keeps its stamp only if it last changed before the machine started. Over a network, the server moves the times as
the data lands.

**Tests.** `odd_files::such_a_write_is_backed_up_where_no_lease_can_be_had` and `…_from_an_overlay`.

**Cost.** A backup without `CAP_LEASE` reads each night those files of other users that have changed since the machine
started (not measured).
