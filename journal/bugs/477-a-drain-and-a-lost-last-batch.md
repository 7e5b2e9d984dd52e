# 477. A drain left a lost last batch behind, or never began

Two holes in [378](378-one-lost-block-stops-drains-and-growth.md), found by attacking it. Both need the leader to be among
the four that lose a container's end, so that the last batch is unconfirmed.

**How it showed.** After four rollbacks, a node was called drained while it alone had its slot's fragment of an
acknowledged block. If the four were given up instead, no drain began at all.

**Cause.** A container's length leaves out an unconfirmed batch, and a fill of a container that is out of reach stopped at
that length. Such a container is never reexamined either, so the batch stayed undecided, which barred every move.

**Fix.** A fill that reaches the container's length takes the damaged blocks beyond it too. An undecided batch bars moves
and splits only while some holder that has not been given up is unheard.

**Tests.** `r20_a_drain_takes_an_unconfirmed_batch_…` and `r20_a_drain_ends_though_the_leader_…`, in
`tools/sim/tests/terms/lost_blocks.rs`.

**Cost.** None known; speed not measured.

**Attacked.** A fill that had stopped short still counted as a copy of the whole file: [583](583-superseded-after-a-fill-that-stopped-short.md).
