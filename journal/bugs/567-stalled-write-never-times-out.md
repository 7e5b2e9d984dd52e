# A write to a stalled grid never timed out

*2027-01-05*

**How it showed.** The gateway kept answering `Stalled`, while other calls kept the client's link congested. `put` waited for
ever ([207](207-restore-over-a-slow-link-never-finishes.md)).

**Cause.** Each answer charged the time that the congestion had excused, but the next wait excused it again before anything
looked at the deadline.

**Fix.** The client looks at the deadline when it is told `Stalled`.

**Test.** `a_write_to_a_stalled_grid_…` in `crates/client/tests/backups/slow_links.rs`.

**Cost.** None.

## Attacked

The time for which a write had been `Queued` on a congested link was excused, and so could be charged. After a long queue, a single
`Stalled` failed the backup at once. That time is now forgotten, as it is on any other link: `a_write_that_has_long_been_queued_…`.
