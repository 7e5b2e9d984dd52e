# A revocation was acknowledged before any node had saved it

*2027-01-05*

**How it showed.** Found by reading, and shown in the simulator. While the nodes' disks were stalled, `token revoke`
succeeded. The nodes then lost power, and the registry was lost. After the rebuild the token worked again, for good.

**Cause.** A node reported the revocation as soon as it had the map in memory. Only the registry had it durably, and the
registry is said to need no backup.

**Fix.** A node waits 2 s more for one of its disks to save that map. One that cannot still refuses the token, and so
holds
nothing up, but is not among the four peers that the command needs. A rebuild hears at least one of those four.

**Test.** `tokens::a_revocation_that_is_acknowledged_outlasts_a_power_cut_however_slow_the_disks_are`, which also shows
that full file systems do not stop a revocation.

**Cost.** One sync for each revocation, or 2 s if some node's disks all hang. While nine of those peers can save
nothing,
the token is refused, but the command is retried and at last exits with 75. Not measured. No format changes.

**Left as it is.** Other admin commands are answered once the registry and four nodes' memories have them. The same
double
failure can undo a `budget`, a `domain set` or a `node forget` that has only just returned. That destroys and exposes
nothing.

**Attacked.** It held. Three peers that have saved a revocation are too few and four are enough, even if the rebuild does
without three of them (`tokens::four_peers_that_have_saved_a_revocation_are_needed_and_enough`). The authority could
revoke with three nodes dead or frozen, with up to eight of the peers' disks hanging or dead, on a grid that was full by
its own data, and on file systems that were kept full while a thief flooded the audit log. With nine such disks the
command is not acknowledged, as said above. Making a token needs 12 disks that can be written, as it always has. What
was left has an expected failure now ([721](721-power-cut-undoes-a-setting.md)).
