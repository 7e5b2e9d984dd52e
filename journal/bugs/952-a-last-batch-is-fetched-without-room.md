# 952. A disk with no room fetches a last batch at each try (still open)

**How it showed.** Found by the test suite, as a test was written for a mutation that had survived (journal 720). A stand-in had no room for
a container that held only a term's unconfirmed last batch. It fetched the batch each time the leader asked, and only then refused it. That
wastes traffic until there is room, and harms no data.

**Cause.** Before it fetches anything, a fill in `crates/node/src/peer/fill.rs` checks for room by the container's length. An unconfirmed last
batch does not count towards that length, which is then 0, so the check is skipped.

**No fix was tried,** for lack of time. The proposal is to check for room up to the end of the last fragment that is wanted, if that lies
beyond the container's length.

**Test.** `tools/sim/tests/known_issues/last_batch_is_fetched_without_room.rs` is expected to fail: about 300 kB are fetched in two minutes, for
blocks of under 2 kB in all. If the container also holds an earlier backup, nothing is.
