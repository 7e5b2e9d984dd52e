# 4010. A mirror took a copy that awaits its source for a successor

**How it showed.** On two real grids, a key had two good versions and a third by an `append` token. The mirror had removed the second, and the
source then removed the first. `sync --deletions` exited 0 and left the mirror with only the third, whose token was then revoked. Without the
third version it kept the first and exited 1.

**The cause.** [3650](../3650-breaking-the-rules-on-series-proof-and-copies.md) left that mark out of a mirror's grades. As a flaw of the copy
alone, it would have stopped every deletion for a week after `expire --now`, since no original has that flaw.

**The cure** is R25 as retention has it. A series is judged a second time, without the copies that await their source and without their
originals. If the source has nothing else, that verdict demands nothing.

**Not built:** one more flaw in the grades, on both sides. The doomed copy could then have it too, and give way to more than it does today.
