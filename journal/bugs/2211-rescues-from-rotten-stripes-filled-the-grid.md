# 2211. Rescues from rotten stripes filled the grid

**Who found it.** An independent test of [2203](2203-conversion-filled-the-grid.md), on real processes.

**How it showed.** Three nodes were lost, and a fourth had a flipped bit in each compacted container. A grid that was 56% full then refused backups.

**Cause.** The readable blocks of each broken stripe were moved out, whatever room that took. The lost ones kept the old containers.

**Fix.** A rescue that leaves blocks behind leaves room for backups too. One that saves all of them still goes ahead, since compaction then frees their old places.

**Test.** `r13_a_rescue_leaves_the_last_room_to_backups_and_goes_on_once_there_is_more`.

**Left.** Readable blocks count as lost until there is room to move them. To mend such a stripe in place, a fragment would need a checksum for each part.
