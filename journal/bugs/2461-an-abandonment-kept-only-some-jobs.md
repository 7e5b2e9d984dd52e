# 2461. An abandonment kept only some jobs

**Who found it.** [2160](2160-stopped-jobs-were-forgotten.md) left it.

**How it showed.** `overdue` lost the jobs of an abandoned supernode beyond about 2,000. One of those that stopped just
then was never named.

**The cause.** The map carries them, and has 256 KiB for that.

**The fix.** The coordinator sends the rest to the new leader, as a client's reports are sent. More room in the map was
rejected, since each change writes all of it to the registry.

**What is left.** A coordinator that stops before it has sent them loses the rest, which `abandon` says beforehand. So
does a supernode with over 24 MiB of jobs.

**The test.** `more_jobs_than_the_map_has_room_for_outlast_an_abandonment`.
