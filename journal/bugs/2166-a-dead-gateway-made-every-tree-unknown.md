# 2166. A dead gateway made every tree unknown

**Who found it.** Two scenarios of the simulator, once another change had shifted their schedules.

**How it showed.** A check of whole backups said that it could not tell for any of them.

**The cause.** It took every error for the grid's answer, also a failure to reach the gateway. The wrong guess was a
repair that lingered.

**The fix.** After such an error it asks whether that gateway answers at all, and otherwise goes to the next. To retry
every error would wait out the timeout wherever the grid really cannot tell.

**The test.** `a_check_of_trees_goes_round_gateways_that_are_down`.
