# 4923. A node of twelve disks had the write window of one

**Found by** the night at full size on separate machines ([4930](../4930-the-night-on-separate-machines-after-the-cures.md)). From a kill until the growth, 561 commits of large backups took 8 to 24 s.
No term ended meanwhile, and the arms were 30% busy.

**Wrong guess.** I took them for walks of trees. But roll calls took 0.5 to 0.7 s, and hardly any tree was walked.

**Cause.** Repair more than doubled each machine's packets. Three machines, whose hosts took 1 to 2.8 of their 8 cores, then had round trips of 40 ms, and writes there took 0.6 s. The window keeps its size times the
delay at 4 MiB seconds, so a node's rate falls with the square of the delay: to 11 MB/s at 0.6 s. A node of twelve disks is sent 20 MB/s. Those three had most of the late admissions, which took up to 6.6 s each.
That the window was the limit is computed, and was not logged.

**Fix.** The constant is for each disk of the node. The largest window, and so the memory, is the same.

**Cost.** An overloaded node of twelve disks lets writes take 1.5 s before it shrinks its window.

**Test.** `a_node_of_twelve_disks_takes_their_share_of_the_night_when_writes_are_slow`. At 0.9 s a write it did 4.4 MiB/s, and must do 24.
