# 881. Full disks could not note a failed read

**How it showed.** A review of the code suspected it in [851](851-a-power-cut-ends-a-quarantine.md), and the simulator confirmed it.
A read failed on a lost block while other programs kept all 12 file systems full, and then the power failed. The quarantine was
gone, and a new backup relied on the block. So it was if all 12 disks failed their writes.

**Cause.** The quarantine's mark is a new file, and was made only if there was room for one.

**Fix.** Without that room, the mark is committed through the journal, and so goes to the overflow if need be. Marks may fill only
its first quarter, so they crowd out no promise.

**Test.** `r10_a_quarantine_outlasts_a_power_cut_though_all_file_systems_were_full`, in `tools/sim/tests/terms/quarantine.rs`.

**Cost.** The disks' format is 9, since the journal can now name such a file. Disks with room do as before.

**Attacked.** A tester, on real processes, left between 1/2048 and 1/1024 of each file system free. A log has no room then, and the
overflow has not begun, so no mark was made. A mark now begins the overflow. The test is `r10_a_quarantine_outlasts_a_power_cut_however_little…`.

**Still open.** If no disk can write before all 12 nodes restart, the peers have nowhere to keep the news
(`tools/sim/tests/known_issues/failed_read_that_no_disk_can_note.rs`). Their disks are then exactly as if nobody had read, and the
grid knows as little as of any rot that it has not come upon. They could only give no hit after a power cut until they had
verified everything, which takes days. The map could keep the news while a coordinator runs. That has not been tried.
