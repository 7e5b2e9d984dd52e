# 2164. A sync back locked originals that nobody had locked

**Who found it.** An independent test of the cure of 2154.

**How it showed.** The second site shortened its `--lock-for`. The next sync back locked every original for the old
length, for good.

**The cause.** `sync` inferred from the present setting whether somebody had extended a copy's lock.

**The fix.** A root records that it was locked after its arrival, and only such a lock goes back. One that 0.2.0 has
extended may stay where it is.

**The test.** `a_sync_back_returns_a_lock_unless_the_second_grid_gives_it_to_every_version`.
