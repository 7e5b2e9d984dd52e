# 2603. Fault tests that had been loosened

**Found by** a reading of the history up to 0.2.0, for tests that were changed after they had failed. These had become less strict.

| Change | Verdict |
|---|---|
| 66266896, 429a040f: no test demanded `can still be read`. | Strict again: `…is_named_until_it_is_rescued`. The old test was wrong to forbid a quick rescue. |
| e999e92e: a sync avoided its race with the rescue. | Strict again: `a_sync_back_that_races_with_the_rescue…` |
| 5d94a3ac: a frozen `put` of 200 MiB may succeed. | The old test was wrong, since an unfinished root may keep all that it sent. It must then restore after an audit, and one of 120 MiB must fail. Unchanged. |
| 2b8ce621: a full grid's test was ignored, and a mutation deleted. | Both are back ([2205](2205-files-with-lost-blocks-move-whole.md)). `a-file-with-holes-replaces-a-last-copy` was applied by hand, and its test failed. Without its earlier assertions, it failed with `a last copy is gone`. |
| 1f8cf046: disasters need not heal deltas. | **Still looser,** after an attempt that cured a part ([2458](2458-a-versions-own-data-did-not-bring-it-back.md)). The known issues have the rest. |
| 6df011ee: the old drive predates a split, not a compaction. | **Still looser.** The old case is the expected failure `old-drive-is-useless-after-compaction.py`. Such a drive has a ninth of each block, which is too little for a lost column of a stripe ([2506](2506-limits-of-repair-that-stay.md)). |
| 6e98182c: a full grid had to be writable only after `gc`. | The old assertion is back. |
| 10e54ec3: a commit may say "lost". | The old check was wrong, since R10 demands that answer. Planted records show that any other block or time is still blamed. Unchanged. |
| [1363](1363-a-commit-waited-for-the-whole-repair.md): either term of a handover could go on. | The old check was wrong: a new term that has opened needs nothing of the old. Random runs now allow only that term's majority. `r5_a_handover_whose_new_term_has_not_opened…` demands both until then, in four cases. There the old majority alone does not go on, against what 1363 says; its seed was not replayed on its commit. |
| a2c990f5: a hung disk need not get its slot back. | Strict again, in two cases of `a_disk_that_is_slow_to_read_or_hangs…` |
| 855177bd: one disk was given up, not four. | The old case is back beside the new, and passes. |
| [1340](../1340-attacking-the-features-of-a-service.md): `end_locks` skips another hour after five wrong clocks. | The old check was wrong: a node that starts with a wrong clock goes on from the map's older time. Unchanged. `nodes_that_all_start_with_wrong_clocks…` allows a lock only two minutes more. |
| 1340: no test that a full disk outlasts an abandonment. | `r22_full_disks_set_the_files…`, on real processes |
| 193e09e7: the outside check removed whatever failed to read. | `abandon-losses`: each failed read must name a block of a supernode that lost four peers. With 19 nodes, over half of them have. |
| 9dc43286: five peers died at once. | Half of the runs kill them in turn again. If no supernode stops then, six more die at once. |
| 68d687ce: the listing only had to agree with `get`. | It must also fit the history again, but for the keys that `abandon` has named. |

The outside check ran once each way, with `crowd` as its only phase, and broke no promise.

Two later changes were checked by someone who had not written them.

| Change | Verdict |
|---|---|
| 4a6b1be0: domains in the order of their random numbers | As strict. It demands one exact order, which it takes from the two tenants' greetings. |
| 6b15db3e: versions that lack a mount displace no other | Looser, since it expected them to pile up. The old expectation has since returned, with a cure. |
