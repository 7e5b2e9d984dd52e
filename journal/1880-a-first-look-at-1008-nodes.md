# 1880. A first look at 1,008 nodes

**The question.** This version has never run on 1,000 nodes, and 32 cores cannot load that many. What breaks or grows at that size: formation, sockets,
memory, the coordinator, or roll calls?

**The smallest cluster that answers it.** 168 virtual machines of two cores ran six nodes each, as 42 grids of 24 and as one of 1,008. So both sizes share machines
in the same way. `scripts/bench/curve` has learnt `--nodes-per-store` for that. The network was tunnels, which took two thirds of the machines' CPU time. Every figure here is **one run**.

| 501cdfa5, 504 clients of 0.5 GB | 24 nodes | 1,008 |
|---|--:|--:|
| Later nights of 30 s, MB/s a node | about 75 | about 47 |
| The nodes' CPU s a GB | about 1.1 | about 1.8 |
| Calls to leaders a GB | 307 | 402 |
| Connections opened a GB | about 6 | **about 205** |
| A node's sockets | 495 | 4,577, and rising |
| A node's memory, MB | 130 | 176 |

The figures with "about" are scaled up from a quarter and a half of the benches. My timetable cut off the others' last restore, and I lost some results by ending the machines too soon.

The grid formed in 3 s, its coordinator took 0.7 of a core and 140 MB, and `status` took 0.8 s. No backup failed. In both sizes the busiest machines were saturated, and nodes there were
called slow, cut off or down, which ended over 1,000 terms. All of a machine's connections share one queue in its tunnel, so a ping waits behind the data.

## An idle link serves any lane

Half of all calls to leaders began with a TLS handshake. A gateway's query, its wait for a turn and its write each had a lane and so a link of their own, to a leader that it might not call again for minutes.

A lane that has no link now takes over one that has no request outstanding, with a frame that says so. Two lanes never use a link at once, so a full lane still blocks no other. A dropped call counts until its reply comes.

| Option | Why not |
|---|---|
| Merge lanes for good | A full lane stops reading its link, and would block the lanes that drain it ([1600](1600-what-a-night-costs-240-processes.md)) |
| TLS session resumption | It saves the signatures, but not the sockets or the packets |
| Open all links at the start | 18,000 sockets a node |

The cost: a lane may take a link that has died unnoticed, and fail once where a new link would have worked. It then opens a new one. The control lane never gives its link away.
[1882](1882-the-last-runs-on-1008-nodes.md) has the connections after this change. Its gain in CPU time was not measured apart.

## Every commit went through one leader

**The second question:** with 50,000 clients whose starts are spread (`bench night --offer`), where does the delay of a kill, a freeze and growth go?

864 nodes on the same machines took 2,500 backups of 4.6 MB a second, which kept them 81% busy. None of 300,672 backups failed, but the longest stall was 4 s with no fault, **24 s** in the
night of a kill and a freeze, and **41 s** when 144 nodes joined. The outside check of this run is void: my timetable stopped the grid before the check's final read, and it rightly reported that nothing was served.

One machine always sent a third more packets than the median, and its node failed over again and again. The cause that the code suggests: keys such as `host-17/db` all share the stem without
their number, so every commit in the grid left a hint with one leader, and waited up to 2 s for it. The median backup took 2.0 s. 1600 had seen those hints, and taken them for a quirk of the bench. A bucket's numbered objects do the same.

A gateway now leaves 32 hints under such a stem, and then one in 10 s. A series that makes a new numbered key more often than that, through one gateway, builds on an older base. A new key's search still goes to that one leader.
The gain was not measured apart, so the diagnosis is not proven.

| Option | Why not |
|---|---|
| Do not wait for the hint | The leader is as busy, and its failovers delay every roll call |
| No hint for a key that has an earlier version | The gateway cannot tell, and dated keys never have one |
| Spread a stem over several supernodes | Each search would ask them all |
