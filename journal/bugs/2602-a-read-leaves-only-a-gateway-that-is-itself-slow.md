# 2602. A read leaves only a gateway that is itself slow

**Found by** the scenarios of crowds, which passed only narrowly ([2320](../2320-a-read-left-its-gateway-at-the-end-of-a-crowd.md)).

**Cause.** At the end of any crowd the other gateways are free. A timer since the disks' last queue stood in for the real question, which is
whether the read would be quicker there. A short timer sent a crowd's last reads on, and a long one kept reads at a gateway that loses packets.

**Fix.** A holder's reply says how long it took at the disk. Free gateways count only after a read that took over twice as long as its slowest
disk. The timer is gone.

| | A thin crowd is sent on | Lost packets add; 45 s are allowed |
|---|---|---|
| A timer of 6 s, seeds 1 to 10 | With seeds 1 and 7 | 25 to 37 s |
| Of 12 s | Never | 28 to 41 s |
| No timer, seeds 1, 2, 6 and 7 | Never | 19 to 33 s |

**Test.** `the_last_of_a_crowd_leave_for_free_gateways_only_if_the_disks_are_not_what_is_slow`, whose tail outlasts any such timer.

**Cost.** One or two bytes in each reply with fragments.

## The outside check's crowd

Its 200 restores took up to 287 s, on links that were said to need 80 ([1920](../1920-attacking-what-was-only-read.md)). As a run's only phase they
took 170 and 145 s. In the second run the links' counters were read every 15 s.

| | |
|---|--:|
| The restores | 2,400 MiB |
| Sent by the nodes in the first 132 s | 5,833 MiB |
| Their rate in the first 100 s, of 450 Mbit/s | 397 Mbit/s |

So the links were nearly full, and no restore was kept waiting beside an idle one. Each byte leaves a holder and then a gateway, which alone takes
the 80 s. That figure left out the rebuilding of three nodes, which ran for 90 s, the 15 other clients, and the headers of packets. The run of 287 s
was not repeated. Late in a run there is more to rebuild, and a striped piece on a dead node costs nine times its bytes, which may explain it.
