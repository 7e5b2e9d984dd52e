# 3710. Checking the tests that the cures changed

A model that wrote none of the changes read the lines of fault tests and reproductions that were changed or removed between 9d180e52 and
bc8dc5fd. **The verdicts are model-labelled, and nothing was run.** Ports to new types were skimmed. The changes of 14315fa2, 67d6b1e8,
cce928cc and d4cbe126 were left to another check.

## Weaker, by more than a cure requires

| Test | What it no longer catches |
|---|---|
| `two-sites/check`, a mirror's exit 75 | It excuses that exit for the last sync too, which has no load and no fault. `sync-mirror` is judged only if that sync exits 0. So a mirror that never follows a deletion, and always says "could not be deleted yet", passes. The cure is to excuse no sync that is `final`. |
| `r13_other_repairs_leave_room…` | Both of two seeds had to leave no container at nine fragments. Now two of four must, and the others must show that there was no room. That excuse is checked against the disks, and a new mutation guards it. But its author reports that seed 5 fails, and the test stops at 4. |

## Weaker, because the rule is now weaker

| Test | Change |
|---|---|
| `while_a_supernode_is_down…` | The backups that must not wait now pass `--unsealed`. Without it they may exit 75, so the default is no longer held to that. A check of a new token was added. |
| `a_new_token_misses_the_old_ones_mount_and_secret…` | The secret's half needs `--series`. Without it, a new token stores plain text under such keys, which 9d180e52 refused. |
| `r23_a_mirror_keeps_the_last_copy_of_numbered_keys…` | Its keys are now dated. A mirror no longer keeps the last copy of `dump-1.sql` and `dump-2.sql`. |
| `sources_that_are_mounted_at_one_path_in_turn…`, and its script | They need `--series`. The test was an expected failure, and now also demands that refusal and its advice without the option. |
| The margin of mixed parities | An expected failure that demanded 3 now accepts 2 or 3, checked against the disks, and demands 3 after the repair. The margin can still be one too low, which "at least" allows. |
| `bases.rs` | A small backup is no longer offered as a last resort, since no backup lists keys. The test of 500 sealed hosts went, since that guard no longer reads bases. `trails.rs` tests its successor, but with no fleet. |

## As strict, or changed only as the cure requires

| Test | Why |
|---|---|
| Two scenarios of revocation | They demand a failure while the leader is cut off, and all that they demanded after it. `rules.rs` checks the error. |
| `r6_a_batch_that_was_never_acknowledged…` | It demands the same 2, of disks that stayed up. Its old set-up is a second test, which demands "unknown". |
| `an_undecided_batch…` | Its successor sets the survey's fields by hand. Dead and rolled-back disks are now in `r6_there_is_no_margin_once_stand_ins…`. |
| The read meter's counts | They are still exact, for a test read every 5 s. |
| `two-sites/check`, an erasure's exit 1 | Only with "all else is erased", and the bytes that are left are judged as before. |
| The outside check's retention, and `sites/keeping.rs` | Stricter: a pipe or a returned version no longer explains a deletion. |
| `a_neighbour_whose_name_looks_like_a_time…`, and the harness | A token each for sealed and plain, and `--trust-pipe`. The expected exits are the same. |
| S3's mirrored buckets | They demand that a bucket stays, and that the printed command removes it. |
| Two tests of logs of format 10 | Moved to `migrate/tests.rs`. |
| The mutations | None was removed. One names a new test, which needs no lucky schedule. |
| The nightly's shifted scenarios | They are new, so nothing is lost. But no failure of theirs fails the night, whatever its cause. |

## Copies of reproductions

| Copy | Difference |
|---|---|
| A backup that takes in its own mount, a mount that passes off a plain version, an outage that hides a secret | Set-up only: `--unsealed` |
| A new secret that hides a failed mount | `--unsealed` and `--series`. `volumes.rs` keeps the case without `--series`. |
| An `append` token that redates backups | Set-up only: `clock --confirm --accept-misdated`, an option that 9d180e52 has too. Why the script needs it was not traced. |
| A gateway that is cut off | `domain set` may fail, also in the control. Plain text on the disks still fails the script. |
| A deleted small file, and overwritten bytes in a base | **The verdict too:** exit 1 passes if it names the version and `--read-all`. The bytes stay, as [3494](3494-an-erasure-names-the-versions-that-keep-deleted-bytes.md) decides. |
| A misdated version that hides a copy | **The verdict too:** exit 1 passes if it names both versions. |

The other copies equal their originals.
