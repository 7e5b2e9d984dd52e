# 4922. A disk's backup aborted after its commit

**Found by** CI, at a load average of 200. `put --export-with` stored its version, printed it, and ended by SIGABRT:
`enter_STATE_DEAD: Assertion 'nbd_get_error ()' failed`.

**Cause, by reading.** Dropping an `Export` only told its thread to say goodbye. The hook had ended the server by then, so the goodbye failed, and libnbd noted that
in a value of the thread. If the program was exiting meanwhile, libnbd's destructor had deleted that value's key, and its assertion found no error.

**Fix.** Dropping an `Export` waits for its thread, for up to 2 s. It takes that long only if the backup has failed with requests open at a silent server.

**Test.** None of its own: it needs a thread to stand still for the milliseconds before the exit. The tests of `disks.rs` check each exit code, and one of them showed it.
