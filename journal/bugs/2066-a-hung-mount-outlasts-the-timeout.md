# 2066. A mount that hangs outlasts `--timeout`

**Found by** an independent test of the backup client. `put FILE`, `backup --exclude` and a cache under such a mount
waited for ever.

**Cause.** They touched their paths on the runtime's only thread.

**Fix.** Those calls are watched work on another thread. A cache that does not answer when it is opened is done without.

**Test.** `a_source_or_a_cache_under_a_mount_that_hangs_is_given_up`.

**An independent test of the fix** found two more such waits. The secret's is mended, and that of a restore's target is
open.
