# 1322. One queue for reads and writes, and crowds at a slow gateway

**Problem.** Reads and writes each had their own waiters, kept places, seats, bounds and timer.

**Decision.** `admission/queue.rs` has those once, and reads and writes are two policies on it. One window for both was not tried: a write's
follows its delay in bytes, and a read's its progress in blocks. Waiting reads no longer wake four times a second each. It saved no lines:
949 before, and 1,038 with what follows.

**[604](bugs/604-a-restore-stays-at-a-gateway-that-loses-packets.md): three restores at a gateway that loses packets passed for a crowd.** To tell
the two apart, a gateway must know whether others are free. Each holder of fragments is in a node that is a gateway too, so its reply
now says that in one bit. A read in a crowd is sent on if a read that began after it had waited 6 s found most of them free.

| A gateway is free if | 40 restores that usually take 11 s, and may take 56 |
|---|---|
| No read has waited 3 s there in five minutes | 131 s. The healthy gateways had had such waits too, at the start. |
| It has had no waiting read for twice as long as one last waited | Within the limit |

The second rule also keeps a true crowd in place while the gateways with few clients finish early. All scenarios in `crowds.rs` that assert
this pass unchanged. Real links were not tried.

**A thin crowd was then sent on** under the schedule of 2f3bc589. So the other gateways count as free only once the disks have had no queue
for a while. The margin of the 40 restores is narrow, and 6 s was chosen with these figures in view.

| That while | The thin crowd of 2f3bc589 | The 40 restores, seeds 1 to 8 |
|---|---|---|
| None | Sent on | 41 to 56 s; one miss |
| 6 s | Stays | 44 to 52 s |
| 10 s | Stays | 44 to 57 s; two misses |
