# 5752. What grew with the square of the supernodes in a round

**Problem.** A round of collection took 60 to 150 s among 1,024 supernodes on separate machines, with a few disks 100% busy ([4162](4162-later-nights-on-separate-machines.md)).
In the simulator at that size, the busiest arm spent up to 41% of its time on a kind of read that includes temporary files.

A round has about twelve levels. In each, nearly every leader has changes for nearly every other, and each pulls its share from every node. By reading and counting:

| What | In each level, among 1,024 supernodes on 84 nodes | Now |
|---|---|---|
| A pull from a list that has spilled read a page for itself, however short the list | 1,024 seeks on the sender's disk, or 8 s. Twelve levels make 100 s. | Pulls that wait for a page share one read. 1,024 at once read ten pages under twenty times. |
| Each pull copied the handles of all later pages | Pages times 1,024 | None |
| While one new leader replayed its part, each of the others asked its node every 50 ms | 20,000 calls a second at that node | The pause doubles to 0.8 s: about an eighth of that |
| After 2.5 s of that, each dropped what it had pulled from all nodes, and began again | 86,000 pulls every 2.5 s | It keeps them, and asks only that node |
| The pulls themselves | Up to 86,000 | The same |

One leader's long list fills its node's 64 MiB, and the short lists of the node's other leaders then spill too. That fits the five busy disks of one node. Those reads now also take turns with commits, and rest.

**Not done.** One pull for each pair of nodes would make 7,000 calls of 86,000, and needs a new message. At 0.3 ms of CPU a call, the five rounds of a `gc` cost about 2% of that night's CPU.
More memory for nodes of many disks would only put the spilling off.
