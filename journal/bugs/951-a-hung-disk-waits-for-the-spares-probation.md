# 951. A hung disk stops all backups while the only spare is on probation (still open)

**How it showed.** Found by a tester, on real processes. In a grid of 13 nodes, one disk was frozen for 3 s and thawed. Another was
frozen 2 s later. A backup waited for 30 s, or for 62 s if the first disk had hung twice. In one random run of the tester's, a backup failed
after 45 s. No data was lost, and the wait ends within 64 s of the spare's last failure. If the second node died instead, a backup took 0.8 s, and if
the first had never hung, 3.7 s.

**Cause.** `relieve` in `crates/protocol/src/placement/succession.rs` takes only a stand-in that `is_sound`, which bars a disk on
probation. `find_stand_in`, which replaces a dead owner, only ranks such a disk lower.

**No fix was tried,** for lack of time. The proposal is that an owner that hangs or is cut off may be relieved by a disk on probation,
ranked last, if that disk is not slow just then.

**Test.** `tools/sim/tests/known_issues/hung_disk_and_a_spare_on_probation.rs` is expected to fail. Its backup succeeds if no disk has hung
before, or if the second node dies.
