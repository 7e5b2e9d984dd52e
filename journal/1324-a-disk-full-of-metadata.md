# 1324. A disk that was full of metadata kept getting its slots back

**How it showed.** A full grid that got six more nodes was still degraded after 120 s. With 24 seeds it took 10 to 140 s to be healthy.

**A wrong guess.** In the worst run a disk that was under half full sat out a probation of 64 s, which doubles each time. So the probation
for being full was fixed at 16 s. That made three seeds take 120 to 170 s, and showed the cause: terms now ended in a burst every 16 s.

**Cause.** A disk keeps room for two more copies of its metadata, so these were full at about 60%. By the rule of
[1024](bugs/1024-two-waits-in-placement.md), one that is full below 75% has been filled by other programs, and is expected back. It got stand-ins, its
logs were released, and it had room. It then got all its slots back, copied the logs, and was full. No slot of a supernode moves while an owner
is expected back, so the balancer could seldom help.

**Fix.** A disk reports that headroom, and it counts towards the 75%. The same 24 seeds take 5 to 15 s. The probation is as it was.

**Cost.** One number in each disk's report.
