# A timeline's history outlasted its secret

**Who found it.** A trial of the new hook on real PostgreSQL servers.

**How it showed.** A server had once been recovered, and later got a secret. Each recovery then stopped, even from a new base
backup, and asked for `--unsealed`. After a change of secret, it would have needed the old one for good.

**Cause.** Every recovery reads its timeline's history, which was stored once and never again.

**Fix.** With each segment, the hook stores that history if no version of it is under the present secret. A recovery passes
over versions that it cannot read, if it can read another.

**Test.** `a_server_that_was_recovered_before_it_got_its_secret…`, in `crates/gridvault/tests/grid/database/archive.rs`.
