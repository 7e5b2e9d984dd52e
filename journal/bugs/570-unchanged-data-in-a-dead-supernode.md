# Unchanged data in a supernode that is down (still open)

*2027-01-05*

Overturned by [1061](1061-going-round-a-supernode-that-is-down.md).

**How it shows.** A backup fails while a supernode that has some of its data is down, though another could store that data
([185](185-backup-acknowledged-on-unreachable-blocks.md)). `tools/sim/tests/known_issues/unchanged_data_in_a_dead_supernode.rs` shows it.

**Cause.** Only a bundle of new leaves chooses its home. The homes of shared leaves and of pointer blocks follow from the
stream, and they wait for that supernode.

**Why it is left.** The client was read for a small fix, and none was tried. Moving only the leaves would pass the test, whose
backup is one leaf, and help almost no real backup: some pointer block would still lie in the supernode that is down. Moving
those changes the address of every block above them, so the tree would no longer deduplicate against the earlier ones. That is a new way to place blocks, and no mere fix.
Meanwhile the backup fails clearly, and nothing is acknowledged that cannot be read.
