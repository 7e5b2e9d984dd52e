# 4160. The night on separate machines

**The question.** Does a disk of a large grid bear what one of 48 does, and what breaks first? One machine of 32 cores can offer 59 MB/s to 48 disks, and
no more. `scripts/bench/night-apart` runs the same disks, clients, timetable and marks on any set of machines.

| Run | Its question | The smallest cluster that answers it |
|---|---|---|
| 48 nodes, 2,400 clients | What do a network and the small clients change, and how many cores does a disk need? | 50 cores |
| 240 nodes, 12,000 clients | Does the brief's grid bear 59 MB/s a disk through the faults? | Five times that |
| 84 nodes of twelve disks, 50,000 clients | Does the full size? | Twenty times that |
