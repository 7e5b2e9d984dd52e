# 2652. A dump under `su` outlived its job

**Who found it.** An independent test of the clients, on real processes.

**How it showed.** A pipeline under `su -c` in `before` ran on after `stop_after`, and wrote into the next run's dump, which was stored with exit 0. And
SIGKILL to a job ended its `after`.

**Cause.** A step was its session, and `su -c` begins another. `after` had the signal on its parent's death that the other steps need.

**Fix.** A step also owns each session that one of its processes has begun. A service that has detached itself stays, as `after` may expect. To make the
job a subreaper would have caught those too, and left their zombies to scripts that wait for them to go. `after` no longer gets that signal.

**Tests.** `a_step_is_stopped_with_the_sessions_that_it_has_begun`, `the_last_script_outlives_a_job_that_is_killed`.
