# 924. The authority could not find a thief who had changed his name

**How it showed.** A tester, on real processes, let a stolen administrator make an heir with a random name. The heir repeated the siege of
445, or revoked each new administrator. `token list` and `log` then failed, so the heir could not be named, and not revoked.

**Cause.** The authority, which is admitted apart and cannot be revoked, had no command that reads.

**Fix.** `token list` and `log` take `--authority FOLDER`.

**Test.** `the_authority_finds_the_heir_of_a_thief_without_a_token` in `crates/gridvault/tests/grid/access.rs`.

**Cost.** None.
