# 5753. Fills go slowly in a crowd

**Problem.** On 240 separate nodes, repair took the arms from 70 to 88% ([4162](4162-later-nights-on-separate-machines.md)). In the next such run the arms were only 35% busy
without it, and backups still stalled for 8.6 s in a repair, and for 8.5 s in growth.

**What was short was not the arms.** In that run:

| From second | Arms %: mean, most | Slowest 1% of round trips, ms | Slowest 1% of commits, s |
|---|--:|--:|--:|
| 10 | 32, 48 | 26 | 2.6 |
| 90, repair | 70, 84 | 185 | 6.8 |
| 160 | 55, 69 | 55 | 2.9 |
| 190, growth | 67, 99 | 156 | 6.4 |
| 230 | 65, 93 | 91 | 3.0 |

Commits follow the round trips more closely than the arms. The night read 200 MB of containers for each GB, scrubs included, where clients sent 30. A repair rests by its sources' shares of time, but it has nine
sources, so only the budget in bytes limits it: 67 MiB/s for each new owner during backups, and twelve times that in a node of twelve disks. Backups bring a disk 2 to 3 MB/s.

In the simulator, whose links and cores are ample, repair and `gc` took 60 disks' arms to 82% (the busiest to 96%), and the longest stall was 1.8 s. So busy arms alone do little harm,
as [4130](4130-each-urgency-has-its-own-share.md) had computed.

| Option | Why not, or what it costs |
|---|---|
| Smaller shares of the arms | A repair would need a thirty-second of each source to get down to 25 MB/s. |
| A twelfth of the node's budget whenever it is busy | One database that archives its log keeps a node busy all day, and every rebuild would take four times as long. |
| **A cap for each disk's fills, while a crowd writes** | A rebuild in such a night takes 2.4 times as long at full size, and four times with one disk a node. |

The cap is a twelfth of the disk's part of the budget, and at least 16 MiB/s. It spares containers that lack two fragments, and compaction on disks that are nearly full. Rewrites need fills too, so it also paces `gc` and splits.

**A wrong guess.** The first simulated runs stalled for 15 s in `gc`'s compaction, with 75% of an arm spent on reading fragments. The simulated disk charged a seek for each fragment of one request. The real one merges neighbours.

**Not measured.** The simulator's messages are not to scale, so it cannot show this gain. The figures above are from before the cap.
