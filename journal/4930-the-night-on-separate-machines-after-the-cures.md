# 4930. The night on separate machines, after the cures

**The questions.** The simulator says that the night no longer collapses once clients' own blocks spread and lookups are bounded. It has ample CPU and no real network, and it has never shown the
stalls of 22 to 73 s that 240 real nodes had at a freeze ([4162](4162-later-nights-on-separate-machines.md)). The new placement ([5000](5000-one-home-and-one-admission.md)) has not run at scale at all. One machine can offer the load to 48 disks.

| Run | Its question | The smallest cluster that answers it |
|---|---|---|
| 240 nodes, beside the checker | Do they keep their promises and meet the marks, and what stalls at the freeze? | About 300 cores |
| 84 nodes of twelve disks, 50,000 clients | Does the full size bear 59 MB/s a disk, through every fault? | About 1,100 cores, for machines that are under 60% busy |
