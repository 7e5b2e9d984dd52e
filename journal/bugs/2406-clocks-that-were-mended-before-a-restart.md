# 2406. Clocks that were mended before a restart ended locks early

**Found by** reading the cure of [2303](../2303-a-confirmation-ended-a-lock-that-was-set-after-an-outage.md).

**How it showed.** A version was locked for 7 days while the clocks were 10 days behind. The grid restarted with right clocks,
`clock --confirm` exited 0, and `rm` deleted the version.

**Cause.** To the grid, that is the same as 10 days without power. Only the administrator knows which it was.

**Fix.** `clock --confirm` refuses whenever it would bring the end of a lock forward, until it is given `--accept-misdated`. Keeping
the nodes' reports in the map lost: clocks that are mended while the nodes are down leave none.

**Test.** `a_confirmation_ends_no_lock_unasked_if_the_clocks_were_mended_while_the_nodes_were_down`.

**Cost.** After a true outage, a grid with locks needs the flag too.
