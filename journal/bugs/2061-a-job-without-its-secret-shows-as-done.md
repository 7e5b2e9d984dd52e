# 2061. A job without its secret shows as done

**Found by** three independent tests, of the client, of access and of other tools' bugs. The job exited 77, and `overdue
--all` said `done`.

**Cause.** The secret was opened before reporting began.

**Fix.** `put`, `backup` and `job` report that failure. So does a job whose file has a mistake, if it names a key; the
report does not quote the file, which may hold a password.

**Test.** `a_secret_that_cannot_be_opened_and_a_mistake_in_a_job_are_reported`.
