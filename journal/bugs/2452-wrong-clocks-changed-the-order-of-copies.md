# 2452. Wrong clocks changed the order of copies

**Who found it.** An independent test of `sync`, on real processes.

**How it showed.** The first site's clocks had once been ahead. After a failover and a sync back, `get` gave an older
version. And a version from before the clocks were set back passed for the newest if it was copied late. Both were left
by [2159](2159-the-newest-copy-was-put-behind-older-versions.md).

**The cause.** The target placed a copy by dates alone. It excused a date in the future, but measured that by the
guarded time, which had stayed ahead too.

**The fix.** The future is measured by the wall clocks. That alone fails once the wrong date has passed, since dates
cannot tell a version that is ahead from a successor that is behind. But the source knows its order. So a copy's request
names the nearest older and newer versions that both grids have, and dates decide only between those. They still place a
copy among the versions that its source lacks.

At first the target was asked only if the source's dates contradicted its order. A second independent test broke that:
the source had expired the misdated version, and only the target still had it.

**What is left.** Two grids may have no version of a key in common, as after a failover with `--replace`. A version that
was dated ahead then looks just like a successor that was dated behind, once its date has passed. Either guess hides a
backup in the other case. Also, late copies can share one rank, and a still later one then finds no place between them.

**The cost.** One listing at the source for each key that is copied, and one at the target if the key has several
versions, beside the copying of its trees. Each root request in a log takes 2 bytes more.

**The tests.** `r23_copies_keep_their_order_though_the_clocks_were_set_back`, and those of `copies.rs`.
