# Compaction in a full grid never finished

**How it showed.** On 12 full disks of 128 MiB, `gc` wrote hundreds of MiB and freed nothing.

**Cause.** A rewrite needs room on 12 disks, and each gave its room to whichever leaders asked first. So every rewrite
failed somewhere, and all tried again together.

**Fix.** Where room is scarce, a rewrite's owners copy one after another, in an order that all leaders share, so the
rewrite that has got furthest is not held up by those behind it. Containers are merged only up to half of the room.

**Test.** `r13_rewrites_that_do_not_all_fit_at_once_take_turns` in `tools/sim/tests/full.rs`.

**Cost.** On a disk that is full, or has room for under 64 containers, each rewrite takes up to 12 times as long, though
different supernodes still work at once. Not measured. A container whose live part is larger than the room still waits.

**Attacked.** That test also passes without the turns, since simulated rewrites get through by luck in the end.
`r13_rewrites_on_a_slow_network…` counts the refused containers: about 10 with turns, and 27 to 200 without.
