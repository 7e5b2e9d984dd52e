# 5416. Exclusions were lost at the turn

**How it showed.** Found by a test of two sites on real processes. `backup --exclude-from <(...)` lost its first site
midway, and stored the excluded files at the standby, with exit 0.

**Cause.** Each attempt read the list, and a pipe was then empty.

**Fix.** The list is read once for both attempts.

**Test.** `a_backup_turns_with_the_exclusions_that_a_pipe_gave_and_a_command_before_it_starts`.
