# 2656. Three inputs were misread

**Who found it.** An independent test of the clients, on real processes.

- **`--at 2027-01-09T03-17`** was three o'clock, 17 hours behind UTC, as ISO 8601 allows. So `rm` deleted a later version. That form is now refused
  (`a_time_with_two_meanings_or_none_is_refused`).
- **A list, a secret or a passphrase from a slow command** passed for a mount that hangs, since those were given a timeout. No pipe is watched now
  (`a_list_and_a_secret_may_come_from_commands_that_outlast_the_timeout`).
- **The libvirt hook found no machine in French,** where `virsh` prints `UUID :`. It now runs `virsh` untranslated. No test here has a translated `virsh`.
