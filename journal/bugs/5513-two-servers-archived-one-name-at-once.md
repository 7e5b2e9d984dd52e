# Two servers archived one name at once

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** Both hooks exited 0, and one segment hid the other, in 5 of 5 rounds.

**Cause.** The hook looked, and then stored.

**Fix.** The root is written only if its key is absent. The loser compares the contents. See
[5500](../5500-an-archive-that-answers-on-evidence.md).

**Test.** `of_two_hooks_that_archive_one_name_at_once…`, in `crates/gridvault/tests/grid/database/archive.rs`.
