# 5100. `expire` deleted in every tenant

**Who found it.** A provider's week by the manual, on real processes.

**How it showed.** An administrator ran `expire db1 --keep-last 3`, as the manual had it. Two tenants had a key under `db1`. Both lost
versions, one of them against its policy of 30, and the command exited 0.

**The cause.** An administrator lists every domain, and `expire` judged each by itself. That kept one tenant's versions from displacing
another's, but nobody had asked whose were meant.

**The fix.** `expire` refuses a prefix that has versions in two domains, also in a dry run, and stays in the first verdict's domain if it judges
again. Of the other commands that change something, only `overdue --dismiss` acted in several domains, for an administrator's own jobs. It
refuses too.

**The test** is `no_command_changes_two_domains`. One in `access.rs` had relied on such an `expire`, and now expects the refusal.
