# 2407. A slow `--replace` deleted a later backup

**Found by** an independent test of the client.

**How it showed.** Monday's slow `put --replace` ended after Tuesday's backup, and deleted it.

**Cause.** It deleted all that the key had when it ended.

**Fix.** It stops short of the first version that began after it did, by the grid's clocks. A date in the future spares nothing. Deleting only what
the key had at the start lost: it costs every such backup a lookup, and keeps an older one that overlaps.

Its start was first taken from the grid's first answer, and then from the end of a directory's scan. An independent test showed that both
are late. It now counts from the start of the command.

**Tests.** `a_slow_backup_replaces_none_that_began_after_it`, and `a_backup_that_began_in_an_outage_replaces_none_that_began_after_it`.
