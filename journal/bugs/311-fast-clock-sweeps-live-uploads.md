# An endpoint's fast clock swept live uploads away

*2027-01-05*

**How it showed.** An idle endpoint whose clock was 8 days ahead deleted every multipart upload that was under way.

**Cause.** The sweep compared its own clock with dates that the grid had given.

**Fix.** It asks the grid, by the new call `Time`: the median of nine peers' clocks, as for a lock. Writing a root to
read its date would have failed on a full grid, where the sweep matters most.

**Test.** `s3::an_endpoint_whose_clock_is_fast_sweeps_no_live_upload_away`, and
`four_wrong_clocks_do_not_move_the_time_that_a_gateway_tells` in the simulator's `locks.rs`.

**Cost.** One call for each open upload in each sweep; not measured. The public API has one more call, and an endpoint
needs nodes that have it.
