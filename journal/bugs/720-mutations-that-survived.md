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
| `r13-a-fill-without-room-fetches-fragments` (2027-01-06) | The test's disks find room for the last batches before it begins to count what is fetched. | `r13_a_disk_that_has_no_room_to_check_a_last_batch_fetches_nothing` |
| `r13-repair-takes-the-room-of-compaction` (2027-01-06) | The test asks only whether deleting frees space, and what repair happens to leave is enough for that. | `r13_no_repair_takes_the_room_of_compaction_however_urgent_it_is` |
| `r18-a-round-waits-for-a-disk-that-hangs` (2027-01-06) | A disk that runs no job at all, as in the test, is now found even while it is idle. | `r18_a_disk_whose_writes_hang_is_found_while_a_round_commits_nothing` |
| `r18-a-slow-sender-fails-every-pull` (2027-01-06) | The repeated pulls take all the threads of the test's disk, so it is found slow, and a new leader ends the round. | `r18_a_round_ends_though_no_pull_is_answered_in_its_first_timeout` |
| `r19-a-trim-is-one-frame-of-the-journal` (2027-01-06) | It did not, but its 1,000 random runs took more than 20 minutes on a busy machine. | `r19_a_power_cut_at_any_moment_of_a_long_trim_costs_no_disk_its_log`, which takes a second |
| `a-partial-partition-is-a-general-stall` (2027-01-06) | The peers beyond the partition are found stuck and replaced a few seconds later, and the test looks only at the end. | `each_trouble_gets_its_verdict` |
| `r13-a-full-stand-in-keeps-its-slot` (2027-01-06) | The patch turned the condition around, and so gave the slot back too early instead of never. | The patch is rewritten to keep the slot. The old one is kept as `r13-a-full-stand-in-that-can-join-loses-its-slot`, with the new test `r13_a_stand_in_gives_its_slot_back_to_a_full_disk_only_if_it_has_no_room_to_join`. |
| `r13-a-full-disk-keeps-its-gaps` (2027-01-06) | The test's repair is urgent, and a full disk takes an urgent repair in any case. | `r13_a_full_owner_is_given_no_ordinary_repair_but_that_of_a_file_with_a_gap` |
| `r20-count-a-copy-of-the-disk` (2027-01-06) | A supernode that has too few fragments now counts whichever disks are given up, so the refusal stood. | The patch is rewritten to skip the refusal. The old one is kept as `r20-a-copy-of-the-disk-hides-the-cost`, with the new test `r20_giving_a_node_up_is_said_to_cost_its_fragments_though_another_has_a_copy_of_its_disk`. |
| `r20-superseded-owners-count-as-behind` (2027-01-06) | The test's disk hangs, and such a disk is now replaced even while three slots are behind. | `r20_three_previous_owners_keep_a_slow_owner_in_its_slot_unless_they_are_superseded` |
| `r8-old-survey-vouches-for-a-new-mount` (2027-01-06) | The test remounts owners, whose logs then stop counting too. | `r8_fragments_that_a_previous_owner_has_shown_do_not_count_under_its_next_mount` |

The test of fills without room found a small flaw, which is left open. A fill checks for room by the container's length. If
a term's unconfirmed last batch is all that its container holds, that length is 0, so a disk with no room fetches the batch
at each try, and only then refuses it. That wastes traffic until there is room, and harms no data. See
[952](952-a-last-batch-is-fetched-without-room.md).

`a-hard-link-that-is-out-of-sight-is-let-go` survived too, since its test moved the link while all of an overlay's files still counted as
old. It is caught by `such_a_link_is_not_lost_if_it_begins_to_move_once…`. That also showed that the overlay tests' script could stumble
over the line of a missing file, which has no size. Such a line now counts as no file.
