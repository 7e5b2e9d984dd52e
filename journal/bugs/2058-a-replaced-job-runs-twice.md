# 2058. A job whose file is replaced runs twice

**Found by** an independent test of the known issues. The second run cut the first one's dump, which then replaced the
good version.

**Cause.** The lock was on the file's inode.

**Fix.** The job also locks its name, as one byte of its folder. A lock file needs a place that cron, systemd and a
shell agree on and that every user may write to; there, or as an abstract socket, any user could hold it. Two runs that
start in the same microseconds with different files may both refuse.

**Test.** `a_job_whose_file_is_replaced_does_not_run_twice`.
