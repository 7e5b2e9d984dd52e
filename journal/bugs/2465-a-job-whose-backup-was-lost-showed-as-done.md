# 2465. A job whose backup was lost showed as done

**Who found it.** An independent test of the operator's tools.

**How it showed.** A supernode was abandoned with a weekly job's only backup. `overdue` called the job done, and
`--problems` exited 0.

**The cause.** [2160](2160-stopped-jobs-were-forgotten.md) carries the jobs through an abandonment as they were, though
their versions stay behind.

**The fix.** Each job whose latest backup was there arrives as failed, with that reason. Its next backup ends that. A
sync back that returns the version does not, so the warning can outlast its cause until the next night.

**The test.** `a_job_and_its_schedule_outlast_the_abandonment_of_their_supernode`.
