# 950. One full disk stops all backups while three other slots catch up

**How it showed.** Found by a tester, on real processes. In a grid of 13 nodes with a low budget, three nodes restarted one at a time under
backups, and were all up again. Then another program filled the file system of a fourth. Backups failed until the budget was raised,
with the wrong advice to remove old backups: the grid was 7% used. With large disks, the catching up can take hours. No data was
lost. If the fourth node died instead, or only one had restarted, a backup took 0.3 s.

**Cause.** `relieve` in `crates/protocol/src/placement/succession.rs` keeps an owner while three other slots are behind, unless it hangs
or is cut off. So it keeps a full one, though that blocks all writes too, and would stay readable as a previous owner.
[935](935-a-hung-or-full-disk-gets-no-stand-in-during-a-move.md) left this case.

Another tester then found that the fix of [928](928-full-grid-ignores-added-nodes.md) gave it a new trigger. Four disks that were full for
some seconds left three slots to be copied, and for that long one full disk stopped all backups.

**Fix.** A full owner gets a stand-in however many slots are behind, unless more than three owners are full. So a supernode with more
behaves as before.

**Test.** `backups_go_on_though_a_disk_is_full_while_three_slots_catch_up` in `tools/sim/tests/terms/sparing.rs`, which was the expected
failure, and the mutation `a-full-owner-stays-while-three-slots-are-behind`.

**Cost.** More than three slots can be behind at once, as they already could beside a disk that hangs. The full owner keeps its fragments
meanwhile, as a previous owner.
