# queries-fill-the-reserve

*2027-01-05*

**How it showed.** On a full grid, a token that queried its condemned leaves, each 4,096 times in a call, took a disk's
free space from 18 MiB to under 0.5.

**Cause.** Each repetition logged a touch, also on a full disk, and counted as the grid's own work. Writes of duplicates
and renewals did the same.

**Fix.** Equal touches share one record of a batch. The touches of queries and renewals take their token's share of the
queue and the log. While a disk is full, a condemned leaf is reported as missing, and a write of it is refused as a new
block would be. A renewal still touches its block, since a receipt must stay renewable; that is one record for a block in
every other epoch.

**Tests.** The two `r13_` tests of `sim/tests/hostile.rs`.

**Cost.** `Query` and `Renew` name their token, in version 8 of the peer protocol. A full grid no longer takes a backup of
data that it is about to collect.
