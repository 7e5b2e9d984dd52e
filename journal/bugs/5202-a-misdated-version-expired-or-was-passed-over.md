# 5202. A misdated version expired, or was passed over

**Found by** a test on real processes, whose nodes' time server was wrong for one backup of three.

**How it showed.** With the clocks 60 days behind, `--keep-within 30d` deleted that backup and kept the one before it. With the clocks 10
days ahead, `--at` a moment after it gave the one before, with exit 0.

**The cause.** The judge's other readings left a misdated version out or put it first, and none gave it a better date. `--at` checked only
the versions before the one that it had chosen, and went by the client's clock.

**The fix.** The judge also reads a series by the guarded time of each arrival, and with each version that is dated before an earlier one
at the earliest and the latest time that it can have. `--at` also checks the next version, against those after it and the grid's time.

**Tests.** `a_version_that_was_dated_wrongly_neither_expires_early_nor_is_passed_over` in `grid/clocks.rs`, and
`a_version_that_was_dated_behind_is_kept_for_as_long_as_its_true_date_may_ask`.
