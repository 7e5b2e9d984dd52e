# 792. A bitmap built on another machine's backup, whose number followed the time

**How it showed.** A tester, on real processes, backed up three clones as `vms/20300110T0300-101`, `-102` and `-103`. The
next night all three built on the version of 101, exited with 0, and restored with its data.

**Cause.** `Key::differs_only_in_date` used the patterns that find hints. Those take any numbers after a time, any digits
after a date of eight, and any six digits after a date, for a part of it. That is fine for a hint, but here it stood for
proof that two keys name one disk. A directory's backup used it too, to choose the catalog that it believes.

**Fix.** Only what can be nothing else may differ: a day and a month of two digits, with the same separator twice, and a
time after a `T`. The clones still share a hint, so one's latest backup hides the others'. That now leads to a listing,
in which each finds its own.

**Tests.** `a_bitmap_never_builds_on_a_clone_whose_number_follows_the_time` in `crates/gridvault/tests/grid/disks.rs`, and
`nothing_that_follows_a_date_is_taken_for_part_of_it_but_a_time_after_a_t` in `crates/api/src/stems.rs`.

**Cost.** A series with keys such as `20300110-030017` or `2030/1/9`, or with fractions of seconds, is read in full each
night, whether of a disk or of a directory. It sends and stores no more. A `T` before the time avoids that, as does one
key for all nights, or for a disk `--base`. Directories whose keys differ only in a number after a time share a hint, and
so are mostly read in full too.

**Attacked.** A second tester found that one night which began a second late now fell out of its series, so that a bitmap made anew
then was believed to be the older one. Now the newest checkpoint of that name is sought among all keys that differ in any time,
and is believed only if its key differs in a certain date. Clones that share a checkpoint's name are so read in full, but for the
last. Test: `a_bitmap_is_not_believed_past_a_night_that_may_have_made_it_anew`.

And in `vm-2022-11-01-2030` the machine's number was taken for the year. A date that overlaps another is not certain now.

A third tester found that such a doubt also kept a name from being marked as reused, and that a time of four digits raised none.
Both are mended, in the same test. A ring of keys, such as one for each weekday, still believes its own key's old checkpoint if the
name has since been used again under another key ([405](405-bitmap-made-anew-gives-a-wrong-disk.md)).
A fourth found the same with times such as `_03-00` or `03h00`, which are not recognised. No list of patterns will end that.
So bitmaps now use none ([900](900-bitmap-guesses-which-keys-are-one-disk.md)).
