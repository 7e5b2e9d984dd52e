# A token archived what it could not recover

**Who found it.** A test that ran the page's commands on real PostgreSQL servers.

**How it showed.** With the token's prefix as the hook's, archiving worked, and each recovery stopped at once.

**Cause.** Histories lie under `PREFIX-history`, which that token may not touch.

**Fix.** The hook checks both places before it takes a file. See [5500](../5500-an-archive-that-answers-on-evidence.md).

**Test.** `a_token_that_cannot_reach_the_histories_archives_nothing`, in
`crates/gridvault/tests/grid/database/archive.rs`.
