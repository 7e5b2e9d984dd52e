# 4161. What only separate machines showed

[4160](4160-the-night-on-separate-machines.md) has the runs.

## A starved gateway, by another name

**Problem.** With 48 nodes on separate machines, 2 to 4% of commits took 10 to 80 s from the moment that two nodes starved. That is the share of those two among the gateways, and no call at any other
gateway took over 10 s. A starved one still had as many clients as its neighbours. On one machine this never happened.

The grid names slow gateways as they advertise themselves, which was by address. The clients' configuration had host names, and a client compared the two as text. `gridvault local` spells both alike.

| Option | Verdict |
|---|---|
| **A hello says what the grid calls the gateway that answers** | Chosen. It also holds behind a name with several addresses, a proxy or a NAT. |
| A hello says whether its own gateway is slow | A starved gateway is late with that, so the client asks another, which must then name it. |
| The client resolves both names | It needs the same name service as the nodes, and fails behind a proxy. |

My first guess was that the map had not marked the nodes as starved.

**Gain.** With 240 nodes, 16 commits that began between 50 and 130 s of the night took over 20 s. After the change none took over 11 s, beside a heavier load.

## One block can take a whole disk

**Problem.** At full size the median arm was 33 to 51% busy in the first 20 s, and a few were at 100%. Their machines read 60 to 130 more pieces of checkpoints a second than the others, and
no more of anything else. Only a leader reads its checkpoint, for the children of pointer blocks. The coordinator called 38 such disks slow. Each verdict ended twelve terms, which made more commits
walk their trees, and moved the same reads to the next leader. The busiest arm's lead over the mean grew with the grid: 9 points with 48 disks, 32 with 240, and 47 with 1,008, where it had no more room.

Nearly half of the clients share a domain and a system image, so their trees share pointer blocks. That those are the blocks in question is inferred: no counter names blocks.
A real kernel would keep such pages in its cache, and the emulation has none.

| Option | Verdict |
|---|---|
| **A leader keeps the children that it has read for a second or two, and for as long as they are asked for** | Chosen. Eight lookups read at once, and the others look again when their turn comes. |
| Rely on the kernel's cache | It cannot be measured here, and the lookups would still wait for the disk's threads and turns. |
| A larger cache, by size | On these small disks it would hold every pointer block, and show a gain that a disk of 20 TB does not have. |
| Ask the eleven peers too | Twelve times the capacity, where the demand grows with the grid |
| Begin a crowd's walks later | Large trees wait 4 s already, and they are most of the reads. |

Rounds of collection do not use it: they read each block once.

**Its gain is not proven.** In the next run at full size, 20 disks were called slow where 38 had been, but much else had changed. Single disks were still kept busy by reads of
checkpoints, in the first seconds and when a round began. So the inference above is at best a part of the cause.

## Tokens took quadratic time

**Problem.** After the restart of the second run at full size, one supernode took no writes for 45 s, while a thread of its leader ran `Tokens::issue`. That supernode keeps the tokens, and its
leader was replaying 50,000 issues. Each summed the size of the whole table, and searched all 25,000 domains for a free number. It failed every roll call meanwhile, so the grid bore 5 to
10 MB/s a disk. Each of its failovers would do the same, until a checkpoint.

The table now keeps the sum of its prefixes and the set of its domains' numbers. Both are rebuilt when it is read, so no format changes, and no answer does.

**Gain.** The grid settled 30 s after its restart, where it had taken 56. I had guessed that making the tokens would be quicker too. It took 147 s, for 143.

## A disk's own reads got it called slow

**Problem.** At full size the coordinator sidelined a sound disk about every ten seconds, which is as often as it may. Their typical commit was 75 to 135 ms. Four such verdicts came within
two seconds of the start of a round. The detector divides a commit's time by the syncs and MiB that the disk did meanwhile, so that a queue does not count. It left out reads, and a disk's 16 threads can put 130 ms of
them ahead of each sync. With 48 disks no disk has such a queue for long. With 1,008, some disk always has.

| Option | Verdict |
|---|---|
| **On a hard disk, each read that ends during a commit counts as work, up to 16** | Chosen. The bound keeps reads from a cache from hiding a slow disk for good. |
| Count reads wherever work is counted | A disk whose writes hang would not be found stalled while it answers reads. |
| Have all reads take turns with the commits | It was tried for clients' reads, and crowds of restores failed. |

The cost: while a crowd reads a hard disk, it must be up to 17 times as slow to be found by its commits. No scenario of the simulator shows the fault, so this change has no test of its own.

**It did not end the false verdicts.** The next run had 36, of disks whose commits now took 2 s ([4162](4162-later-nights-on-separate-machines.md#the-full-size-a-third-time)).
