# 5662. Peers read pages for a crowded leader

All figures are simulated, and each is one run of the example `full_night`.

**Problem.** Clients of 1870718e have left up to three quarters of their tops at one home, and such data stays. With [bounded lookups](bugs/5660-lookups-that-timed-out-stayed-in-the-disks-queue.md) the
commits went on, but 1,008 disks still did only 48 MB/s each, of 59. The crowded clients needed more seeks than one arm has. Their leader gave up after 0.7 s, and the gateway then had the peers search.
That is dear: a peer has no index in memory, so it reads its log's end, a page of entries and a page of children. A search that took over a second was given up too, and repeated at the next peer.
Each late peer's node was shunned, with all its leaders. At 240 disks those searches took 0.66 arm s a GB, four times what the leaders read from their checkpoints.

| Option | Verdict |
|---|---|
| **The leader has its peers read single pages of the checkpoint** | Chosen. It knows the page from its own directory, and a run has the same bytes on every disk. So a page costs one seek, wherever it is read, and the message exists. |
| A new message that asks a peer for children | Smaller replies, but a new level, and a directory in each peer's memory |
| Merge all waiting lookups into one sweep of the disk | Not built. It pays only while the crowded part is small enough that the wanted pages lie within 512 KiB of each other. |
| Only tell the readers to wait | It is the last resort here. Alone it leaves the crowd one arm. |
| Have the client go on without its base | It would then query and send far more, at the same home. |

The rules, in `node/peer/children.rs` and `read_queue.rs`:

- A lookup goes to the peers after 50 ms without a turn, and 2 ms more for each block. Nine peers read for one disk at most, each one page, so their commits wait for one more seek.
- A disk that goes on reading is never given up. A lookup gets 0.7 s, and 0.1 s for each read that the disk finishes.
- A lookup that has no turn in 2 s, or finds 256 waiting, is answered `Overloaded`. The gateway then backs off, and has no peer search. Peers search only for a leader or a disk that has stopped.
- A peer turns a search away after 0.5 s, so that none reaches the disk after its gateway has left. That does not get its node shunned.
- These reads leave the lane of copies, which can be full of requests that wait for the budget.

| 240 disks with crowded homes, 59 offered | MB/s a disk | Longest stall, s | Terms ended | Lookups and searches, arm s a GB |
|---|--:|--:|--:|--:|
| Before | 48.5 | 23.1 | 63 | |
| Bounded lookups | 55.6 | 3.6 | 0 | 1.39 |
| Also [5661](5661-a-leader-keeps-its-logs-children.md), and this | 58.3 | 2.6 | 0 | 0.46 |

58.5 is all that this offer gives in 30 s. The two changes of the last row were not measured apart in this night. The scenario has them apart: with either one switched off, a leader fails some of 50 lookups a second.

**Tried.** One lookup at a time, and peers after 10 ms, took the leader's arm from 99 to 86%, and changed neither the rate nor the stalls. I kept two, so that a page in the kernel's cache need not wait for a seek.

**Limit.** This gives a crowd about ten arms. Beyond that its readers wait, and other backups go on. Only a scenario shows that: crowded homes were not simulated at full size with this change.

**Tests.** `tools/sim/tests/lookups.rs`.
