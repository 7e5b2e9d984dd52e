# Mutations that no test caught any more

*2027-01-05*

A run of `tools/mutations` found patches that their tests no longer noticed. In each case the rule still holds, and a later
change had only led the test around the patched line. Each is caught again. No test was weakened, and the grid is unchanged.

| Mutation | Why it survived | What catches it now |
|---|---|---|
| `a-bad-sector-hides-its-neighbours` | A group of fragments is now salvaged as a whole, before the patched line. | The patch is rewritten to break that. The old one is kept as `a-fragment-that-is-read-again-is-blank`, with the new test `p1_a_read_error_that_passes_harms_no_fragment`. |
| `r10-a-recorded-loss-waits-for-a-survey` | A slow task now holds up the next survey for only 10 s, and the test looked after 20 s. | The same test, which also looks after 5 s. |
| `r20-a-consulted-disk-that-dies-is-taken-for-a-loss` | The test's block is recorded as unacknowledged before the strays die, and so is never in doubt again. | `r20_strays_that_die_raise_no_alarm_about_a_later_unconfirmed_block` |
| `r20-a-slow-previous-owner-is-never-copied` | The test lets all held requests go at once, and some retry among them is young enough. | `r20_a_drain_waits_for_a_disk_that_is_slow_every_time` |
| `r20-an-unused-copy-asks-for-releases` | While a loss is suspected, as in the test, a copy of a disk now gets an id of its own. | `r20_a_copy_of_a_disk_that_is_not_in_use_keeps_what_is_released_for_the_original` |
| `a-node-that-cannot-call-gets-its-slots-back` (2027-01-06) | The nodes of the test miss calls of their own, and so need not be asked to make any. | The patch is rewritten to end the probation. The old one is kept as `a-stuck-node-is-not-asked-to-call`, with the new test `a_node_that_was_stuck_is_asked_to_call_others`. |
