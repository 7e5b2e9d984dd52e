# 5728. Starved nodes get slots back on a full grid

**Open.**

**Who found it.** The night's timetable on one quiet machine, with 48 nodes of one disk.

**How it showed.** At 59 MB/s a disk, 143 and 105 terms ended beside those for growth, where 70 are allowed. At 118 it was 87, and 62 with 1870718e, which parked a slow disk's slots and rebuilt none.

**What the coordinator's log of the run with 105 shows.** No sound node was called slow. From `--rebuild-after` on, about 20 slots moved between old nodes. About every 35 s a term was handed over
with no plan, and two then ended for a slow peer. Once a starved node lost eight slots again. The frozen node had 26 slots, where it had begun with 16. The fullest disk was 83 to 89% full.

**The cause** is inferred from that and the code. A slow home keeps its claim to a slot whose stand-in has no room for all of it (`drop_previous_owners`). So it is not homeless, and is not spared for an hour
(`review_sidelines`). An idle starved node looks well, so it gets that slot back after 32 s. If that was its last, its sideline is over, and the balancer gives it more. The other moves make room on stand-ins.

**What was tried.** The simulated timetable of 48 nodes ends exactly 64 terms, and 59 or 61 for growth, also with disks 65% full. Its starved nodes never look well, and it ran at 4 MB/s a disk. No cure was built.

**What to try.** Choose stand-ins by their room for the whole slot, and move a slot whose stand-in lacks that room before its slow home gets it back.
