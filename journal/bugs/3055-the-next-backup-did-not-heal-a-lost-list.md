# 3055. The next backup did not heal a lost list

**Who found it.** A check of the advice that `sync` gives in [2459](2459-sync-could-not-copy-a-version-without-its-list.md), on real
processes.

**How it showed.** A sealed version had lost a list to rot. `sync` said to back the same data up again. After that, it
could copy neither version: the new one had taken over the pointer block, without the list. So would every later night
in which that part did not change, and none would reach the second site.

**The cause.** A backup heals only while the grid suspects a loss, and a recorded list raises no suspicion.

**The fix.** The coordinator's bulletin, and so each gateway's `Hello`, says whether any list is lost. A backup whose base is
sealed or has deltas then ends by writing the lost lists of its key's versions again. That takes none of their data, so
it also heals the lists of parts that have changed since.

**Cost.** None in a healthy grid. While any list is lost, each such backup reads the pointer blocks of its key's versions
once, and queries their lists.

**The test.** `the_next_backup_of_a_key_writes_its_lost_lists_again_so_that_sync_needs_no_secret`.

## What stays: `sync` without the secret, before any further backup

A review proposed that the target record the list as absent, just as the source has it. That was worked through against
the code, and not built.

- The target cannot check the claim. An address is a hash of content that nobody has, so any token that may write could
  declare any address to be a list.
- The index takes a block's shape from its first record, and healing changes only where it lies. A block that was later
  written at that address would so stay a list of size 0 without children. Were it a pointer block or a delta, rounds
  would not count its children, and collection would delete them. Its own loss would raise no alarm.
- To let a real block replace the shape, rounds would have to recount an entry that changes within an epoch, which R18
  rules out. It would take a new record, and so a new disk format.
- The target's `gc --erase` would fail for a list that it never had ([3050](3050-an-erasure-passed-over-a-lost-list.md)).
