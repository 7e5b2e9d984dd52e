# 5602. The timetable on one machine, after the cures

`scripts/bench/night timetable`, on a quiet machine of 32 cores. Each row is one run, with a new seed.

| Build | Offer | Done, % | Worst 10 s, % | Longest stall, s | Terms ended, of 70 | For growth | Arm s a GB | Of that, the journal's writes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1870718e | 118 | 98.5 | 78.9 | 3.6 | 62 | 108 | 7.1 | 3.2 |
| 702f93a5 | 118 | 98.3 | 84.1 | 4.3 | **87** | 68 | 4.8 | 1.1 |
| 702f93a5 | 59 | 100.0 | 91.9 | 4.2 | **143** | 71 | 5.1 | 1.7 |
| ffd504a8 | 59 | 100.0 | 91.9 | 3.9 | **105** | 72 | 5.5 | 2.4 |
| a70ef945 | 59 | 100.0 | 96.4 | 2.6 | **147** | 69 | 6.2 | 2.4 |
| a70ef945 | 59 | 100.0 | 88.6 | 4.9 | **134** | 69 | 6.0 | 2.4 |
| a70ef945 | 59 | 100.0 | 93.2 | 3.5 | **135** | 65 | 6.0 | 2.4 |
| a70ef945 | 118 | 98.7 | 79.6 | 4.0 | **89** | 66 | 5.0 | 1.6 |
| a70ef945 | 118 | 98.8 | 76.3 | 3.3 | **125** | 69 | 5.3 | 1.7 |
| a70ef945 | 118 | **97.2** | 74.4 | 4.3 | **80** | 67 | 5.1 | 1.7 |

All were restored and compared. **The new builds miss the mark for terms,** which 1870718e met in its one run. The simulated timetable ends exactly 64, so it took the coordinator's log of the fourth run to see why:

- No good node was called slow, which had been the first guess.
- From 30 s after two nodes starved, when their slots are rebuilt, about 20 planned moves went to old nodes.
- The starved nodes seem to get slots back. Four times, a handover without a planned change was followed within seconds by terms that ended for a slow disk.
- The node that froze took 26 terms with it, where it had begun with 16 slots.

The fullest disk was 83 to 89% full then. That stand-ins lack room, and so slots go back, is reasoned and not shown. In three of the last six runs a disk was called full.

One run at 118 also missed the 98% done. Its cores were 81% busy, and 92% at most. Its cause was not traced.
