# 900. A bitmap guessed which keys are backups of one disk (partly open)

**How it showed.** Four testers in a row, on real processes, got a wrong disk and exit 0 from `put --bitmap`
([792](792-bitmap-builds-on-another-vm.md), [405](405-bitmap-made-anew-gives-a-wrong-disk.md)). It built on a clone. Or it missed that
a checkpoint's name had been used again: under another key of a ring, at a time like `03h01`, or by a version that was then deleted.

**Cause.** Patterns in the keys decided both what to build on and where to look for a second use of the name. One set of keys
is too wide for the first as soon as it is wide enough for the second. And the mark of a second use was part of the new version.

**Fix.** No pattern says any more what to build on (`crates/client/src/disk/checkpoints.rs`).

- A bitmap builds on the key itself, or on `--base`.
- Every other version in sight that has the name is a rival, whatever its key, time, size or token. A disk equals the version
  with which its bitmap began wherever that marks nothing. So one read, at the first unmarked place where the two versions
  differ, rules one of them out. Unless that is the rival, all is read. If there is no such place, either gives the same backup.
- A second use under one key is noted under a key of its own, before the disk is read. So the note stays if that `put` fails, or its
  version is deleted. An `append` token can write it, within its prefix.

Rejected: to believe no name that two keys have, which would read all disks of a machine in full each night. And to look for a gap
in the versions' numbers: a client learns of a deleted newest version only from the number of its own, which is too late.

**Tests.** `a_name_that_was_used_again_under_any_other_key_is_not_believed`,
`a_name_that_was_used_again_is_not_believed_once_that_version_is_deleted` and `a_bitmap_never_builds_on_a_clone_whose_name_looks_like_a_time`
in `crates/gridvault/tests/grid/disks.rs`; `of_two_keys_with_one_checkpoint_the_content_tells_with_which_a_bitmap_began` and
`other_disks_of_any_size_may_share_a_checkpoint` in `crates/client/tests/backups/disks.rs`. Two older tests of dated keys now
give `--base`, and assert what they did.

**Cost.** Dated keys without `--base` are read in full, with a warning that says so. They send and store no more. Each `--bitmap`
lists all versions that the token sees, at 1,000 to a page, where it used to list one series. Each rival costs the pointer blocks of
both versions up to their first difference, 512 MiB of the disk at a time, and three reads of a leaf. So N disks that share a name
cost N² of those in a night, and the guide's recipe now gives each its own. With 50 rivals of 32 MiB and 5,000 other
versions, a night took 1.4 to 1.7 s and read 5 MiB (three runs, a debug build on a busy machine). Larger grids were not timed. A name that is used twice leaves an
empty backup, which `ls` shows.

**What a tester then broke,** on real processes, each time with 4 KiB wrong and exit 0.

- *A regression.* Each Sunday makes the bitmap `week` anew, under a dated key. The third Sunday's `put` fails, and Monday built
  on the second. Before this fix that version was marked as reused, since the first Sunday had the name. The mark is back: for a name
  that the base has had, or a key that differs only in a date. So is the doubt of a base past which a key that may differ only in a time has
  the name. A wrong guess here costs only a full read. `a_bitmap_is_not_believed_past_a_night_that_may_have_made_it_anew` should have
  noticed, but gave no `--base`, and so read everything for that reason. It now asserts both ways, and that a name used once is believed.
  See also `a_name_that_a_dated_series_or_a_base_has_had_before_is_not_believed`.
- The note was stored only once the export was open. Now it comes first
  (`a_name_that_was_used_again_is_not_believed_though_that_export_could_not_be_opened`).
- `expire --together --trust-dates` took the note for a backup, and deleted it before a locked version that it was about. Now `expire`
  leaves notes alone (`a_name_that_was_used_again_is_not_believed_once_that_version_has_expired`).

That costs each `--checkpoint` a listing of all versions that the token sees, and a second look at its own key. It was not timed. A note
stays until `rm` deletes it.

**Still open.** If no `put` was told, no client can know (405). It is the same if the one that was told could not reach the grid,
or ended before it had stored the note. And if only a `put` of another key was told, and that
failed, or its version has been deleted or is out of the token's sight. The grid then holds nothing of it. A note of every
checkpoint, kept for ever, would not help without the content: it could not tell that disk from its siblings, which rightly have
the same name.
