# gc-fails-a-slow-backup

*2027-01-05*

**How it showed.** A backup filled a link of 8 Mbit/s, `gridvault gc` ran, and the backup failed with "the receipts have
expired".

**Cause.** A gateway forgets a postponement after 3.5 s, and the next one waited behind megabytes of writes. Besides,
nothing postponed for the receipts inside a write that was still on its way.

**Fix.** A postponement can last until it is withdrawn or its connection closes (`grpc/postponing.rs`). The client makes
the first before its link is full, and counts the receipts in its writes among those that it holds. Renewals get through
because only a few seconds of writes are in flight ([207](207-restore-over-a-slow-link-never-finishes.md)), so they need
no connection of their own. R14 and `--postpone-at-most` are as they were.

**Tests.** `garbage_collection_waits_for_a_backup_that_fills_its_link` on real processes,
`a_postponement_lasts_while_the_next_is_held_up_and_ends_with_its_backup` in `grpc`, and
`the_receipts_in_a_write_are_postponed_for_until_it_has_arrived` in `client`.

**Cost.** A frozen client holds up one epoch for all of `--postpone-at-most`, not 3.5 s. A backup that holds no receipt
yet makes a call a second too. `PostponeRequest` has a new field. A renewal still takes two round trips behind three
writes. Below about 100 kbit/s for each backup that can exceed 30 s, and `gc` then needs a longer `--postpone-at-most`.

## Attacked

Backups that share a connection, as at an S3 endpoint, share its postponements. One that ended withdrew them, though
another's call was still on its way over a slow link. Now only the last call to end arranges the withdrawal. The test is
`a_backup_that_ends_withdraws_no_postponement_of_another_on_its_connection`, in `grpc`.

## What is left, reproduced

`tools/known-issues/operations/gc-fails-a-backup-on-a-very-slow-link.py` runs `gc` again and again during a later night, with
default settings. At aa543154 the backup failed in three runs of five at 16 to 32 kbit/s, and passed one each at 64 and
96 kbit/s. No fix was tried. The design promises to wait for `--postpone-at-most` and no longer, and some such bound is what
keeps a hostile token from stopping collection. A longer default would only move the rate at which this happens.
