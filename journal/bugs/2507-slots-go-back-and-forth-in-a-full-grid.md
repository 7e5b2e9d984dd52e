# 2507. Slots go back and forth in a full grid

**Found by** random runs of full disks. Seed 445 failed to come to rest, and passed on later commits. Of 360 more seeds of that theme near ff7405fc, 621 failed with the same words, and was traced.

**How it showed.** The grid was healthy and full. Every 65 s, nine slots went from one node to another, and then back.

**Cause,** going by the log. Whichever of the two has the slots is full, and the other has room once it has released their files. These disks are so small that the headroom for logs and
checkpoints is a third of each. That the choice of the other disk underrates this is a guess.

**Not fixed,** and no cure has been tried. Nothing was lost, and the margin was 3 at the end.
