# 5417. A command never turned while a gateway answered

**How it showed.** Found by a test of two sites on real processes. With half of the first site's nodes down, every `put
KEY -- COMMAND` exited 75, however often it was run.

**Cause.** The client asked only for a greeting before it started the command, after which it cannot turn.

**Fix.** It first sends a deduplication query to its key's supernode, whose leader answers only while it takes writes. A
ticket would not do, since a leader hands that out before its 12 peers have joined. That costs a client with a standby
one round trip. A site that lacks only another supernode can still fail a command once it has begun.

**Test.** `a_backup_turns_with_the_exclusions_that_a_pipe_gave_and_a_command_before_it_starts`.
