# Wrong dates expired the newest S3 objects

*2027-01-05*

**How it showed.** After a night in which the grid's clocks were a year behind, `expire --together` deleted that night's
object. Also, a series that moved from `put` to S3 kept its last `put` versions for ever, with a warning about the
clocks.

**Cause.** S3 recorded no [write order](../../docs/streams.md#the-write-order). Backups without one were ordered by date,
and counted as older than all that have one.

**Fix.** S3 records the order. A backup without one takes its place by its date. And `Policy::keep_unordered` keeps each
backup of a series of several keys until enough others are *known* to be newer, which also covers two machines within
one epoch. `--trust-dates` turns that off. Nothing in such a root tells a wrong date from an old one, so there is no
rule that is safe and needs no flag. Having the grid stamp each root would change the disks' format, and help no
existing backup.

**Test.** `s3::wrong_clocks_never_expire_the_newest_objects`,
`failed_backups::a_backup_that_records_no_order_expires_only_if_its_date_is_trusted`, and two in `client/expiry.rs`.

**Cost.** 32 bytes in each object's root. `expire --together` no longer deletes backups of d86f5c5, or of other users of
the API, without `--trust-dates`; it warns. A series that several machines or endpoints write keeps up to `--keep-last`
more for each, until a later epoch has backups.
