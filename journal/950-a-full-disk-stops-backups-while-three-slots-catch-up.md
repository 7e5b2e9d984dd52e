# 950. One full disk stops all backups while three other slots catch up (still open)

**How it showed.** Found by a tester, on real processes. In a grid of 13 nodes with a low budget, three nodes restarted one at a time under
backups, and were all up again. Then another program filled the file system of a fourth. Backups failed until the budget was raised,
with the wrong advice to remove old backups: the grid was 7% used. With large disks, the catching up can take hours. No data was
lost. If the fourth node died instead, or only one had restarted, a backup took 0.3 s.

**Cause.** `relieve` in `crates/protocol/src/placement/succession.rs` keeps an owner while three other slots are behind, unless it hangs
or is cut off. So it keeps a full one, though that blocks all writes too, and would stay readable as a previous owner.
[935](935-a-hung-or-full-disk-gets-no-stand-in-during-a-move.md) left this case.

**No fix was tried,** for lack of time. The proposal is to ask `blocks_writes` there, in place of `is_unreached`. It would have to be
checked against `replace_if_no_room_to_join`, and on grids that are evenly full. Until then, free space on that file system, or raise
the budget.

**Test.** `tools/sim/tests/known_issues/full_disk_while_three_slots_catch_up.rs` is expected to fail. With two restarts, its backup succeeds.
