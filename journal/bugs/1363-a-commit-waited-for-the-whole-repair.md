# 1363. A commit waited for the whole repair

**The problem.** The outside check (seed 1342) killed three peers under load. One backup's commit was then told for 120 s that one block could
not be read just now, and exited 75. That block was in the dead term's last batch. It stays unconfirmed until its container has been
reexamined, and that task stood behind all urgent repairs, unless the batch had no fragment to spare. The order dates from before the commit
check, when nobody waited for it. On real disks the wait would be hours.

**The cure.** The first reexamination of a term goes first whenever a block is unconfirmed. Later ones still follow the urgent repairs, so
none can starve those.

**Measured.** Sixteen clients write while three leaders are killed, with repair held to 1 MiB/s. Before, one try of two had a backup time out at
40 s. After, none of 906 did in four tries, and the slowest took 2, 9, 10 and 12 s. My guess is that the rest is the wait for repairs
that have begun already; I have not traced it.

**A wrong check, found the same day.** Seed 21000412 destroyed six nodes during a handover. The old term kept a majority, was fenced, and had
written no closing batch, so the supernode rightly went on. The simulator demanded that it stop, since the *new* term had no majority. It now
demands that only where neither term has one. What was acknowledged is checked as before.

**Not all of it is cured.** On a much busier machine, 2 of 20 tries still took over 40 s; before the cure, 2 of 5 did.
