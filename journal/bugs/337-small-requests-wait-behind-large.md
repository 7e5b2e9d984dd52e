# small-requests-wait-behind-large

*2027-01-05*

**How it showed.** Beside two tokens' slow downloads, a third token's put of 4 bytes took 29 s.

**Cause.** All requests waited in one line for the endpoint's memory. Only each token's share kept room for small ones.

**Fix.** Small and large requests wait for separate pools, of 3 and 13 sixteenths. One token gets 2 and 10 of those,
which is three quarters as before. A small request takes from the large pool if that has room, but never waits there. A
limit on large requests inside one pool would still have let one of them stand at the head of the line.

**Test.** `a_small_request_waits_behind_no_large_one_of_any_token` in `crates/s3/src/memory.rs`.

**Cost.** Large transfers together get 13 sixteenths of `--memory`, where they could have all. Not measured.
