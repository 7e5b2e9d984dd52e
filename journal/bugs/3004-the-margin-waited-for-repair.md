# 3004. The margin counted rotten disks until repair paused

**Found by** an independent test of repair. With a budget of 64 KiB/s, `status` still allowed three losses 5 s after a restore had failed on four rotten disks.

**Cause.** The margin went by the last survey, and the next waits up to 10 s for the tasks under way. The inventory that runs beside them told only writers, and
only in a term that takes writes.

**Fix.** That inventory also adds the disks that it finds rotten or distrusted to the last survey. It only ever lowers the margin, and the next survey replaces it.
A report of harm starts one in a read-only term too.

To end the time slice at each report lost: tasks that linger hold back all less urgent ones.

**Test.** `r10_disks_whose_rot_has_failed_a_restore_leave_the_margin_however_slow_repair_is`, in place of the script that showed it.
