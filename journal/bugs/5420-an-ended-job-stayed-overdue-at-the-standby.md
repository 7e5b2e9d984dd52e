# 5420. An ended job stayed overdue at the standby

**How it showed.** Found by a test of two sites on real processes. An administrator ended a job by deleting its key, and
the standby called it overdue for good.

**Cause.** The deletion dropped the job's record, and a sync copies only records that exist.

**Fix.** The deletion of a signed original leaves a dismissal of all that the dropped record told. The deletion of a
copy leaves none, so tidying the standby silences no alarm at the first site.

**Test.** `a_job_that_ends_with_its_key_ends_at_the_standby_too`.
