# Wrong dates expired the newest backups

*2027-01-05*

**How it showed.** After the nodes' clocks had been ahead for some nights, `expire --together` kept those backups and
deleted each new one. Clocks that were behind did the same to the backups of those nights. Also known as
`expire-together-deletes-the-newest-after-a-clock-jump`.

**Cause.** A series of several keys was ordered by date alone.

**Fix.** `put` and `backup` record a [write order](../../docs/streams.md#the-write-order): the epoch, and their machine's
boot and uptime. `Policy::judge` orders by that. It also applies the rules by date, and again without the backups that
may be dated too
late or too early, and keeps what any of these keeps, with a warning. Only distrusting future dates would have
missed clocks that are behind, and a wrong date that has passed. The epoch alone is too coarse, and to put it into the
root would have changed the disks' format.

**Test.** `failed_backups::wrong_clocks_never_expire_the_newest_backups`, and two in `client/expiry.rs`.

**Cost.** 32 bytes in each root. After a wrong date, `expire` keeps some more versions, until the date has passed or
that version is removed. The programs of d86f5c5 take a new directory backup for a stream, and find no new checkpoint;
what they wrote stays readable.

**What is left.** Backups that record no order (through S3, the API, or an older client), and those of different boots
within one epoch, were protected only against dates that still lie in the future. See
[310](310-wrong-dates-expire-the-newest-object.md).
