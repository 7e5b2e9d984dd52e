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
