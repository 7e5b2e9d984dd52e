# 5860. Checking the tests that changed after cbfe65bc

A model that wrote none of them read every test, checker and mutation that was changed or removed up to 74c97816. It ran nothing.

**These are weaker,** and have not been mended:

| Where | What it no longer checks | Verdict |
|---|---|---|
| `restless_trees.rs` | That `--allow-changing` succeeds at its first try. It retries without a bound, for one error only. | A failure for "moved each time" is now accepted. The loop needs a bound. |
| The script of a leader that loses large packets, now a scenario in `stalls.rs` | That a backup which begins with the fault gets through, on an idle grid of real processes. The scenario keeps the grid busy, and backs up after the replacement. | An idle grid tests only one node every 5 s, so the script's case is not shown to be cured. |
| `popular.rs` | That a crowd shares its reads, and that nothing is kept of a block that was not found | Expiry and size are still checked. No test found fails if lookups pass the cache by. |
| `a_drain_that_the_other_nodes_have_no_room_for_is_refused` | That a drain is accepted after six more nodes. It adds twelve, so it misses more refusals that come too early. | Six were too few for the widest slots. The drain must now end too. |
| `terms/room_for_repair.rs` | Health within 300 s. It waits five minutes, and then up to ten. | Otherwise stricter ([4920](4920-checking-the-tests-that-changed.md)) |
| The fault test's caller | Gateways in the order of their numbers, so it seldom meets two bad ones in a row | Right, since clients shuffle too, and its limits are the same. The cause of the failure that led to it is only inferred ([5727](bugs/5727-the-checker-tried-neighbouring-gateways.md)). |

**These are as strict, or stricter:**

| Where | Why |
|---|---|
| The late freeze in `overload.rs` | It has only lost its `ignore`, as has `blocks_that_wait_for_their_rescue…`. |
| Three tests of the ration in `terms/committing.rs` | They have the same limits on hard disks, the only ones that are rationed now. Two new tests have quick disks. |
| `delta_bases.rs` | It went with its cache. `lookups.rs` checks what replaced that. |
| `only_a_file_on_a_quick_grid…` | The same ratios, on four inputs for one |
| `a_small_stream_completes…` | It interrupts a real writer in 24 cases. The old state, half a bundle with its head, is no longer written by this client. |
| `grid/caches.rs`, `deltas.rs` | The cache has a fourth file, whose loss is tried too. |
| `r1_no_parent_outlasts…` | Stricter: it had passed without its cure. |
| `rot_that_a_restore_meets…` | It flips three bytes for one, so that one lies in a leaf, and asserts the same. |
| `r13_a_rescue…`, `s3/abandoned.rs` | Lost and weak blocks add up to the old count. `degraded` is the new rule, and is waited for. |
| The dated versions in `old_releases.rs` | Stricter: it checks their order and times. |
| The browser's tests | Nothing read the pictures. |
| `r4-acknowledge-at-11`, `r13-work-runs-up-no-debt` | The same faults, in the code's new words |
| `history.rs`, `harm.rs`, `destruction.rs`, `sidelines.rs`, `silence.rs`, `placement/tests/failures.rs` | Stricter, as 4920 says |
| The reproduction of a second PostgreSQL recovery | Its last try names the timeline, as the page now says to. Its verdict is the same. |
| The reproduction of `upgrade --finish` | It has the real 1870718e in place of a trial release. Its verdict is the same. |

The other changes to tests only follow new signatures, or add cases.
