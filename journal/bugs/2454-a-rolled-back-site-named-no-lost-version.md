# 2454. A rolled-back site named no lost version

**Who found it.** An independent test of `sync`, on real processes.

**How it showed.** A site was put back to before it had taken any copies. `sync --deletions` from it exited 0, though
the other grid had a version that it had lost.

**The cause.** That version had built on a copy, and so had the other grid's salt. `sync` knew its source's copies by
their salts, and the rollback had taken that one away.

**The fix.** If the target's domain takes copies of only this domain of the source's grid, all copies from that grid are
this domain's. With several, nothing says whose such a copy is. It is kept, and named once the source takes copies
again.

**The test.** `a_site_that_is_rolled_back_to_before_it_took_copies_names_what_it_has_lost`.
