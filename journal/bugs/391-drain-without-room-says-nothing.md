# A drain without room said nothing

**How it showed.** Two nodes of a grid that was 82% full were drained. The others filled until writes were refused, and
the status said "1 second more" for ever.

**Cause.** A drain counted nodes, not space, and a slot with nowhere to go made no move, and so no obstacle.

**Fix.** The balancer counts the slots of draining nodes that no disk has room for. A drain that would add to them is
refused, `node preview` fails, and while there are any and no move can make room, the status names `room`.

**Tests.** `a_drain_that_the_other_nodes_have_no_room_for_is_refused` and `a_drain_that_runs_out_of_room_says_so` in
`tools/sim/tests/full.rs`.

**Cost.** A slot that is half moved counts twice, so a drain that only just fits may be refused until the grid has settled.
There is still no command that takes a drain back.
