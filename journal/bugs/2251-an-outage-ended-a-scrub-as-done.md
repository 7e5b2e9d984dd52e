# 2251. An outage ended a scrub as done

**Found by** an independent test of the control plane. After a network outage of 30 s, `verify` exited 0 with 102 of 111 flipped bits unread.

**Cause.** A survey began with "this pass is done", and lowered that only for files that it could see. In an outage it saw none. The leader then kept the
highest pass for the rest of its term.

**Fix.** A pass is done when each file that the margin counts has been found good in it. An owner that is in the term and is silent keeps it undone, and so
does any silent owner while blocks are out of reach. Each survey judges the present pass afresh, so a disk that returns makes it undone again. A node that
the coordinator has replaced is in no margin, so the pass does without it, and `verify` names it.

To wait for every node that is down would have made `verify` useless on a large grid, where some node nearly always is.

**Tests.** `no_older_rot_is_left_after_a_scrub_that_an_outage_has_interrupted` compares the margin with what the disks hold. Its first version passed without
the fix, since its coordinator came back and began new terms. `an_owner_that_misses_the_surveys_keeps_a_pass_from_being_done` has the single owner.
