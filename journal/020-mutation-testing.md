# Mutation testing

*2027-01-04*

## The problem

A test that passes says little until we have seen it fail. Each rule has several parts, and the first 15 patches broke
only some parts of R2, R4 to R9 and R11, and none of R1, R10 or R12.

## What we did

Each patch in `scripts/mutations` breaks one part of one rule, and `scripts/mutate` checks that a named test passes
without it and fails with it. It catches all of them (run at f5cbf1f, and its two survivors again with the fix that
became 953681c): 88, of which 78 are below and 10 of collection. We chose scripted stories over storms, since a change
to the code makes every seed another run, while a story still says what it is about. Most new races needed one message
kept back, which is `SimGrid::hold`. Unoptimised, the stories of terms and releases take about 7 s together, and a
mutant about 20 s to build and run on a busy machine.

| Patch | Kind | What fails |
|---|---|---|
| `r1-cross-domains` | unit | `a_block_is_stored_once_and_only_on_receipts_that_are_honoured` |
| `r1-trust-a-childs-receipt` | story | `r1_nothing_is_taken_on_a_forged_receipt` |
| `r1-trust-a-roots-receipt` | story | `r1_nothing_is_taken_on_a_forged_receipt` |
| `r2-answer-before-acknowledgement` | story | `r2_a_block_is_no_hit_while_its_batch_is_pending`, `r2_a_root_is_not_seen_while_its_batch_is_pending` |
| `r2-late-deletion-retires-all` | unit | `a_lookup_finds_the_newest_version_that_is_not_retired` |
| `r2-leader-does-not-verify` | story | `r2_a_block_that_does_not_match_its_address_is_not_stored` |
| `r2-reader-does-not-verify` | unit | `a_wrong_block_ends_a_download_for_good` |
| `r2-receipt-bears-the-maps-epoch` | story | `r2_a_receipt_bears_the_epoch_of_the_chain_though_the_map_is_ahead` |
| `r2-receipts-judged-only-on-arrival` | unit | `a_block_is_stored_once_and_only_on_receipts_that_are_honoured` |
| `r2-reply-before-acknowledgement` | story | `r2_a_block_is_no_hit_while_its_batch_is_pending` |
| `r2-retry-makes-a-second-version` | unit | `a_retried_root_never_makes_a_second_version` |
| `r3-checkpoint-forgets-damage` | unit | `the_whole_state` |
| `r3-split-forgets-damage` | unit | `the_children_of_a_split_share_out_blocks_damage_roots_and_requests` |
| `r3-trim-before-all-have-sealed` | story | `r3_no_log_is_trimmed_before_all_twelve_have_sealed_the_checkpoint` |
| `r4-acknowledge-at-11` | story | `r4_eleven_peers_acknowledge_nothing` |
| `r4-skip-the-sync` | story | `r4_an_acknowledged_backup_is_on_every_platter` |
| `r5-end-at-the-shortest-log` | story | `r5_disks_that_were_rolled_back_do_not_shorten_the_log` |
| `r5-end-with-seven` | story | `r5_a_term_is_not_ended_by_fewer_than_nine_of_its_disks` |
| `r5-fence-a-term-that-works` | story | `writes_go_on_whenever_the_registry_fails_during_a_move` |
| `r5-fence-is-not-durable` | story | `r5_a_fence_outlasts_a_power_cut` |
| `r5-fence-stops-nothing` | story | `r5_one_fence_stops_a_leader` |
| `r5-forgotten-disks-need-no-witness` | unit | `forgotten_disks_count_as_fenced_only_if_an_intact_peer_answers` |
| `r5-keep-the-void-tail` | story | `r5_a_batch_past_the_end_of_a_term_is_void` |
| `r5-last-end-stands` | unit | `only_the_first_end_recorded_stands` |
| `r5-leave-out-what-one-lacks` | model | `a_term_ends_in_one_place_and_keeps_all_that_was_acknowledged` |
| `r5-one-refusal-stops-the-closing-batch` | story | `a_handover_needs_no_coordinator_though_messages_are_lost` |
| `r5-record-before-adopting` | model | `a_term_ends_in_one_place_and_keeps_all_that_was_acknowledged` |
| `r5-replace-a-fourth-slow-owner` | unit | `a_slow_peer_is_not_replaced_while_three_slots_are_behind` |
| `r5-rescue-keeps-the-start` | story | `r5_a_handover_whose_closing_batch_reaches_no_peer_starts_at_the_batch_before` |
| `r5-wait-for-a-closing-batch-out-of-reach` | unit | `a_closing_batch_is_left_out_only_if_a_quorum_lacks_it` |
| `r6-damaged-block-is-a-hit` | story | `r6_an_adopted_block_is_no_hit_until_it_is_whole` |
| `r6-last-batch-is-sound` | story | `r6_an_adopted_block_is_no_hit_until_it_is_whole` |
| `r6-leader-assumes-acknowledgement` | story | `r6_an_adopted_block_is_no_hit_until_it_is_whole` |
| `r6-loss-is-not-recorded` | story | `r10_a_pointer_block_is_no_hit_while_its_child_may_be_lost` |
| `r6-new-copy-replaces-at-once` | unit | `a_new_copy_replaces_a_damaged_one_only_by_a_second_record` |
| `r6-offer-what-is-out-of-reach` | story | `r10_a_pointer_block_is_no_hit_while_its_child_may_be_lost` |
| `r6-whole-though-unreadable` | story | `r6_an_adopted_block_that_too_few_hold_is_never_found_whole` |
| `r7-deny-a-block-without-confirming` | story | `r7_a_deposed_leader_does_not_deny_a_new_block` |
| `r7-eight-confirm` | story | `r7_nine_peers_confirm_a_term_and_eight_do_not` |
| `r7-fenced-peer-confirms` | story | `r7_nine_peers_confirm_a_term_and_eight_do_not` |
| `r7-list-without-confirming` | story | `r7_nine_peers_confirm_a_term_and_eight_do_not` |
| `r7-look-up-without-confirming` | story | `r7_a_deposed_leader_does_not_answer_with_an_old_root` |
| `r7-reads-need-a-leader` | story | `r7_blocks_are_read_without_a_leader_or_a_coordinator` |
| `r8-join-before-saving-the-map` | story | `r8_no_disk_joins_a_term_before_it_has_saved_a_map_that_names_it` |
| `r8-never-verify-a-returning-log` | story | `r8_a_disk_that_returns_is_behind_until_its_log_is_verified` |
| `r8-never-verify-returning-files` | story | `r8_a_disk_that_returns_rotten_counts_only_once_it_is_mended` |
| `r8-new-mount-joins-the-term` | story | `r8_a_disk_that_was_mounted_again_does_not_join_a_term_that_names_its_old_mount` |
| `r8-old-survey-vouches-for-a-new-mount` | unit | `fragments_under_a_new_mount_do_not_count_until_they_are_checked` |
| `r8-rebuild-drops-an-order` | story | `r8_a_rebuilt_map_keeps_the_orders_that_the_nodes_have_heard_of` |
| `r8-rot-raises-no-suspicion` | unit | `only_the_newest_files` |
| `r8-take-an-older-map` | story | `r8_a_node_refuses_an_older_map` |
| `r8-trust-a-returning-disk` | story | `r8_a_node_with_an_old_or_empty_disk_counts_only_once_it_has_caught_up` |
| `r8-trust-an-unverified-log` | unit | `a_new_mount_has_caught_up` |
| `r8-trust-unverified-files` | unit | `a_new_mount_has_caught_up` |
| `r9-checksum-ignores-the-packing` | unit | `a_fragment_verifies_only` |
| `r9-repair-compresses` | story | `r9_a_block_that_was_packed_two_ways_is_repaired_as_it_was_acknowledged` |
| `r10-heed-only-own-losses` | story | `r10_a_pointer_block_is_no_hit_while_its_child_may_be_lost` |
| `r10-offer-pointer-blocks-during-a-loss` | story | `r10_a_pointer_block_is_no_hit_while_its_child_may_be_lost` |
| `r10-suspect-only-after-a-survey` | unit | `a_loss_is_suspected_before_any_leader_has_looked_and_by_the_next_coordinator_too` |
| `r11-act-on-a-void-release` | story | `a_release_that_is_overtaken_by_a_new_term_deletes_nothing` |
| `r11-copy-without-verifying` | story | `a_rewrite_copies_no_rotten_fragment` |
| `r11-count-on-a-holder-with-an-old-map` | story | `a_holder_shows_nothing_to_a_term_that_it_has_not_seen` |
| `r11-drop-a-former-early` | unit | `a_former_is_kept_until_a_survey_of_this_term_finds_its_slot_whole` |
| `r11-move-damaged-blocks` | story | `r11_a_damaged_block_stays_behind_with_the_fragments_that_it_has` |
| `r11-one-heirs-release-is-enough` | story | `an_inherited_container_stays_until_both_children_have_rewritten_it` |
| `r11-record-an-unfinished-rewrite` | story | `r11_a_rewrite_that_one_peer_has_missed_replaces_nothing` |
| `r11-record-an-unsynced-rewrite` | story | `an_inherited_container_stays_until_both_children_have_rewritten_it` |
| `r11-release-a-former-at-once` | story | `r11_a_slot_keeps_its_fragments_all_through_a_move` |
| `r11-release-a-pinned-container` | story | `a_container_is_not_released_while_its_first_batch_is_pending`, `a_container_is_not_released_while_it_is_being_rewritten_into` |
| `r11-release-by-the-map` | story | `a_disk_that_the_map_has_dropped_keeps_its_files_while_the_owner_lacks_them` |
| `r11-release-for-an-unverified-copy` | unit | `every_file_that_a_former` |
| `r11-rewrite-moves-a-healed-entry` | unit | `a_rewrite_moves_only_what_still_lies_in_its_sources` |
| `r11-rewrite-revives-a-killed-entry` | unit | `a_rewrite_moves_only_what_still_lies_in_its_sources` |
| `r11-take-a-batch-of-an-ended-term` | story | `a_disk_that_was_never_fenced_takes_no_batch_of_a_term_that_its_map_has_ended` |
| `r11-unpin-a-rewrite-early` | story | `a_container_is_not_released_while_it_is_being_rewritten_into` |
| `r12-a-former-takes-another-slot` | unit | `steering::tests::failures` |
| `r12-ignore-racks` | unit | `a_fourth_rack_lets_the_grid_survive_any_one` |
| `r12-two-slots-on-a-node` | unit | `steering::tests::failures` |

## Mutants that survived at first

- `r10-heed-only-own-losses`: the story had one supernode, whose leader sees the loss itself. It now has two.
- `r5-wait-for-a-closing-batch-out-of-reach` survives the story of a rescued handover, which sets no deadline. A new
  unit test catches it.
- `r11-drop-a-former-early`: the unit test never showed a survey in which the owner was behind. It does now.
- `r8-trust-unverified-files` and `r8-trust-an-unverified-log` survived two versions of their stories. Our reading: the
  leader checks logs and scrubs unchecked files in one shift, and surveys again only after it, so the status waited
  anyway. Unit tests of the survey catch them. The two `r8-never-verify-*` patches break those checks as well, and the
  stories catch these.
- `r5-one-refusal-stops-the-closing-batch` and `r8-join-before-saving-the-map` were caught at b50c51b and survived at
  f5cbf1f, though no code of the node had changed. Our reading: a change to the client moved the delays that their one
  seed draws. Both stories now run under 12 seeds, and catch them. Other stories may lean on their seed in the same way.

## Caught, though another mechanism stands behind

What the mutants would do beyond failing their tests is argued from the code, and was not run.

- `r5-keep-the-void-tail` costs a term, not data: the peer refuses a batch that does not link to its log. The story
  fails on that extra term.
- `r9-checksum-ignores-the-packing` would still give no wrong bytes, since decoding checks the digest and the reader
  checks the address. `r9-repair-compresses` stores no wrong fragment, since each is verified: repair just never ends.
- `r3-trim-before-all-have-sealed` loses nothing that we know of, since a peer trims only behind its own sealed copy.
  The story checks the order of the messages.
- `r11-drop-a-former-early` deletes nothing, since the leader makes up its own mind. `r11-release-by-the-map` breaks
  that.
- The stories for `r8-new-mount-joins-the-term` and `r11-count-on-a-holder-with-an-old-map` put a request to a peer
  directly, and check its refusal rather than a loss.

No patch breaks what has no line to break: one batch in flight, or an empty disk's random name. R13 has none yet.

## A second look at the model of ending a term

One shortcut in the model, "a remounted disk rejoins its term", had been replaced because it broke nothing. We put it
back: all 787,738 states keep the promises, so dropping it was right, and the replacement tests the same promise. But a
leader that trusts one peer is far from the edge. Confirming with one peer too few is harmless too (727,166 states), and
both together give a stale lookup in 10 steps. That pair is now a shortcut of its own.

The model had told `Ending::end` that every disk was mounted anew, so it never ran the newer code that leaves a last
batch out. It now says the opposite, even of the disk that was rolled back, which is the worst case. It passes with the
same 727,166 states, as it should if leaving a batch out only gives an end that some quorum would have given, and it
catches `r5-leave-out-what-one-lacks`. Handovers and their closing batches are not in the model.

## A third look

Somebody who had written none of these edits checked that each is as strict as what it replaced.

- **The mounts in the model** had swapped one extreme for the other. A candidate now decides both ways. There are still
  727,166 states, so nothing had been lost. The rejoining shortcut only adds a case.
- **The owner that is behind**, in `a_former_is_kept_until…`, only adds a case too. But it put all 12 slots behind, so
  looking at the wrong slot would have passed. A fourth case puts only the former's slot behind.
- **A peer now refuses batches of a term that its map has ended** (c6c92f5), which might have hidden a broken fence. It
  hides none of the patches, and has one of its own.

## Two stories that lost their premise

At 0762ccd two mutants of R7 survived, which answer without nine confirming. The rule was intact. But a node that has no
coordinator now gossips at once, so the deposed leader in both stories heard of its successor before it was asked. The
stories now hold the gossip back too, and assert that the leader's map is old. Both mutants are caught again.

## After the last pass

Most files had moved, so many patches were made again. All 128 were caught at 1cce8cf, and the six in the two files that
changed afterwards were caught again at 056b79e.
