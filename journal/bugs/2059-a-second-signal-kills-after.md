# 2059. A second signal kills `after`

**Found by** an independent test that tried what has bitten other backup tools' users. A closing terminal sends SIGHUP
twice, so what `before` had stopped stayed stopped.

**Cause.** `after` was stopped like any other step.

**Fix.** No signal stops it. A time of grace was rejected, since starting a database can outlast any. Output that has
been closed by then is replaced by `/dev/null`, or `bash -e` would end at its first `echo`. Each step has a session of
its own, so one that asks on the terminal fails as it would under a timer.

**Test.** `no_signal_and_no_closed_output_cuts_the_last_script_short`.

**An independent test of the fix** closed the terminal while `after` ran, and sent SIGQUIT. Its output now goes through
a relay that never closes, and SIGQUIT is handled. It also found that `timeout` in `before` outlived a stop, since it
has a process group of its own: the whole session is now ended
(`a_step_is_stopped_with_the_process_groups_that_it_has_made`).
