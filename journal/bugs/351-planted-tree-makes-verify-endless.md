# planted-tree-makes-verify-endless

*2027-01-05*

**How it showed.** Seven blocks make a valid stream of 1 EiB. With one in the grid, a `verify` that had to read every
backup never got to its report.

**Cause.** A stream was verified by restoring it, however often its blocks repeat.

**Fix.** The same walk leaves out a subtree that it has come to before with the same description, and counts its bytes as
done. It remembers every pointer block, and the 65,536 largest leaves.

**Test.** `a_stream_that_repeats_its_blocks_is_verified_by_reading_each_once` in `client/tests/backups/main.rs`.

**Cost.** About 5 MiB for a backup that is being verified, and 20 MiB more for each terabyte of it.

**Left.** Each version is read on its own, so a tree that many roots name is read for each of them.
