# 2106. Dates were rewritten, and backups lost their days

**Found by** an independent test of deletion by policy, on real processes.

**How it showed.** A slow backup that ran over midnight displaced a quick one that began after midnight. And copies that arrived
while the second grid's clocks were behind all fell on one day, of which `--keep-daily` kept one.

**Cause.** The judge dated a backup by its end if its start was before its predecessor's, or after its own end. The leader cut a
copy's end down to its arrival.

**Fix.** Dates stay as stated. Starts that contradict the order get the three other readings that ends had, which only keep. So a
writer with an old signed time still takes no past day's place, but its own versions now stay too. A copy's date is cut down only
to place it among its key's versions, so that a false one buries none.

**Tests.** `a_slow_backup_does_not_displace_one_that_began_later`, `a_start_that_is_after_its_end_ages_nothing` and
`a_copy_keeps_its_dates_although_they_are_after_its_arrival`.

**Cost.** Where backups of one series overlap, a period may keep both the one that began last and the one that ended last.
