# 5631. All plain backups read one trail

**Who found it.** The counters of the simulated night: two supernodes each got half of all `ReadTrail` calls.

**Cause.** Each plain backup read the trail of its key's shape ([5206](../5206-guards-that-need-no-memory.md)), and `night/client-7/data` has the
shape of every other client's key. Only afterwards did the gateway look whether the token has a plain version, which makes the trail irrelevant.

**Fix.** The gateway lists the key first, and reads the trail only if that has no plain version of the token, or takes over 500 ms. No answer changes.

**Cost.** A key with numbers that is new pays one more call before the trail. So clients whose keys change each night, and have one shape, still read
one trail. That read touches no disk.

**Test.** `a_later_plain_backup_does_not_ask_the_homes_that_all_keys_of_its_shape_share`.
