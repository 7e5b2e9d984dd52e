# Failover and repair times, measured

*2027-01-04*

`scripts/disturb --scenarios failover repair cascade repair-scale --repeats 1`, on the [baseline](022-baseline-benchmarks.md)'s
machine, with 64 clients and 4 GiB a night. **Each figure is from one run**, not the three that we ask of ourselves.
`repair` ran on d6e94bc. The others ran on a tree that is d86aebe without 13 commits that landed meanwhile.

No backup failed, and every version that had not expired was restored and compared.

| Longest stall, s (target: under 3; undisturbed 0.25) | Killed | On its return | Frozen | On its return |
|---|---|---|---|---|
| The node that leads most, also a gateway | 0.47 | 0.29 | 1.54 | 0.30 |
| The active coordinator, with etcd | 0.10 | 0.12 | 0.63 | 0.37 |

**Repair under load.** 6140 MB/s before, 5899 during and 5916 after: 98% (target 80%), with a longest stall of 0.86 s. It
took 21.3 s against 10.5 s idle, or 0.52 of the idle pace (target 0.25). The window opens when the dead node is forgotten,
4 s after the kill, since a real rebuild begins ten minutes after the failover.

**Three deaths, 2 s apart,** with the first still being rebuilt: the margin fell to 0, the longest stall was 1.07 s, and
the grid was healthy after 41 s. All 473,792 blocks then had 12 fragments on the 13 live nodes, and nothing was left over.
On a tree from between those two, at half the size on an overloaded machine: 0.52 s, 25 s, and as perfect.

**The same 12 GiB of backups on more nodes** were repaired in 6.2 s on 16, 2.1 s on 32 and 1.1 s on 64.

Three deaths at once in the middle of a large expansion do stall backups for more than 3 s: see
[growth](025-expansion-benchmarks.md).
