# 5417. A command never turned while a gateway answered

**How it showed.** Found by a test of two sites on real processes. With half of the first site's nodes down, every `put
KEY -- COMMAND` exited 75, however often it was run.

**Cause.** The client asked only for a greeting before it started the command, after which it cannot turn.

**Fix.** It first reports its job as running, which is a write to its key's supernode. A ticket would not do, since a
leader hands that out before its 12 peers have joined. A deduplication query was tried, and was answered for some
seconds after two peers had died. The report costs a client with a standby two round trips and one record. A site that
lacks only another supernode can still fail a command once it has begun.

**Test.** `a_backup_turns_with_the_exclusions_that_a_pipe_gave_and_a_command_before_it_starts`.
