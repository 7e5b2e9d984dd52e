# 600. Checks that had been weakened are restored

**How it showed.** A reading of the checks' history found these excuses. None hid a wrong answer.

| Check | It let through | Now |
|---|---|---|
| The fault test | Any backup that failed with expired receipts | `Renewed`, unless the grid was out or the load was stopped. That found [601](601-deletions-keep-a-new-term-from-writing.md). |
| | "Lost" or "not found" for several blocks, if one was excused | The block that the error names is judged. If it names none, all are. |
| | The loss of any supernode with enough moving slots | A moving slot counts only with a node that was given up, is no peer, and has files of that supernode. |
| | A wait at fewer than 6 gateways | Every wait is judged. |
| | Lookups that waited for a coordinator | Only those whose key had a write in doubt (R7). |
| | A restore that waited for its turn without end, since [reads queue](../../docs/design.md#backpressure) | Its turns are recorded, and judged like a write's. |
| The theme `outage` | A false alarm, since `gc` ran before the status was asked for | The grid must be healthy first. |
| The theme `slow-links` | All clients' timeouts, if one client had been refused | Only that client's backup. The bytes are counted even then. |
| `lost_blocks` | Pointer blocks, which lay apart in its test | `pointer_blocks_that_share_a_container_with_lost_leaves_are_not_counted_as_lost`. At d86f5c5 it counts 156 for 115. |
| Roots over derived receipts | Their scenario had been removed | `r21_a_root_over_a_derived_receipt_outlives_the_parent` is back. |

A machine that stalls a process for some seconds could trip three of these: `Renewed`, a wait at a few gateways, and a
read's turn. So the short run in `cargo test` passes `--busy`, which leaves those three as they were before reads queued.

The cases of two seeds are scenarios, which were copied to d86f5c5 and fail there:
`r13_the_repair_of_a_container_with_a_block_that_cannot_be_decoded_ends` for 70014378, and
`r6_the_same_data_heals_a_version_that_is_not_its_base` for 71002006.

**Tests.** Each new rule of the fault test has a planted record in `tools/faults/tests/planted`.

**Reviewed** by someone else: each rule rejects all that it rejected before, with `--busy` too.
