# 850. A move stranded the fragments in `unread-` files

**How it showed.** A tester found it, on real processes. Four drives failed to read the same page of a container for a while,
and each one more page. A scrub mended the latter, so each replaced its file and kept the old one
([780](780-read-errors-on-btrfs-destroy-fragments.md)). Then the four were drained, or nodes were added. After the errors had
ended, a backup stayed unreadable through `verify` and a restart of the grid, though no byte was harmed.

**Cause.** There were two.

1. Only an owner's fill opened `unread-` files. A previous owner or a stray gets no fill, and served the zeros of its new file.
   Reads, rewrites, `inspect` and `recover.py` did not know those files either.
2. The test of the fix showed another. A previous owner remembers what it has salvaged around bad sectors, and did so for the
   whole term. So after errors that had passed, no scrub brought the blocks back until the term ended.

**Fix.**

1. All of those but `recover.py` read through `peer/fragments.rs`. If a fragment has a sector of zeros there, the copies from
   the container's `unread-` files are sent after it, in the same place of the reply. A holder does not know the payload, and so
   cannot choose. The reader takes the copy that verifies. Merging the copies was rejected: zeros may be good data, and the old
   file may be rotten there. `recover.py` takes an `unread-` file for one more copy of its container.
2. What was salvaged is remembered only until the next term or scrub.

A split needed no change, since `unread-` files lie beside the file that a child inherits. Nor did releases: they go only with
that file, which stays while its container has damaged blocks (R20).

**Tests.** `r20_what_only_earlier_files_have_comes_back_after_their_slots_have_moved`, with and without a split, and
`r11_what_only_earlier_files_have_is_read_and_counted_without_a_fill`, in `tools/sim/tests/terms/bad_sectors.rs`.
`scripts/check/python-example` has a step for `recover.py`.

**Cost.** A read looks at one byte or so of each sector. No message changes on a disk without `unread-` files. On one with them,
a read of a lost block tries the bad sectors again. An older program takes several copies for one corrupt fragment, as it did
the zeros. A previous owner reads its bad sectors once more in each scrub.

**Random runs.** The theme `bad-pages` moves slots while such errors last. It finds each cause in one of its first 12 seeds.
