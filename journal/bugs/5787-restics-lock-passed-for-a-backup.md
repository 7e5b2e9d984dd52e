# 5787. The morning check took restic's lock file for a backup

**Who found it.** A provider's week by the manual, on real processes.

**How it showed.** A restic that failed after taking its lock, or ran only `check`, was done with 137 bytes, and never became overdue.

**Cause.** Each S3 object counted as a backup of its bucket's job.

**Fix.** Objects that are named as restic's locks, indexes, keys and packs no longer count, so a repository's job is done when a snapshot is written.
The leader logs its decision, so no format changes.

The other option was to take back an object that its own token deletes. That would serve any client. But a lock would count while it
lies there, or for good if restic is killed, and so would the packs of a failed backup and the index of a prune. It also needs a new
record. Other programs' lock and log objects still count.

**Test.** `only_a_snapshot_of_restic_counts_for_the_morning_check` in `crates/gridvault/tests/grid/s3/locked.rs`.
