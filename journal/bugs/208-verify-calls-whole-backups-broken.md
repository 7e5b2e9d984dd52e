# verify-calls-whole-backups-broken

*2027-01-05*

**How it showed.** With one backup of 33 lost, `gridvault verify` over 100 Mbit/s named 23. The guide's next step is to
remove what it names.

**Cause.** It read 32 backups at once with a timeout of 10 s, and counted any error as a broken backup.

**Fix.** A backup is broken only if the grid says that a block is lost or missing, or a block is wrong, and the version
is then seen to be still live. After any other error it is tried again, with 30 s or the given `--timeout`, for as long
as a pass settles any. What is left is named on standard error as "could not tell", and the exit code is 75 unless
another backup is broken. The same goes for backups that cannot be listed. A slow link no longer times out at all
([207](207-restore-over-a-slow-link-never-finishes.md)).

**Test.** `a_backup_that_cannot_be_read_in_time_is_not_called_broken`, in `gridvault/tests/grid/verifying.rs`.

**Cost.** While more than three nodes are down and not given up, `verify` exits with 75, as `verify KEY` did already, and
not with 1. It takes one more pass over the backups that are out of reach.

**Attacked.** With rot in four fragments, `verify` named just the backups that `get` could not restore, also a second time and
after a restart. With rot in three and a node down it never ended: see [664](664-verify-waits-for-ever-on-rot.md).
