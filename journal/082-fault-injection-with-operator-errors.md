# Fault injection with operator errors

*2027-01-05*

R20 and the new R8 promise things past three losses and after a restored registry. `gridvault-faults run` had no fault
that went there. It now has four, again written from the documents alone: `old-registry`, `lost-registry`, `give-up` and
`swap`. Three new clients try annotations, an administrator's `--domain`, and what S3 must refuse.

## When "lost" is a right answer

With more than three nodes given up, a read rightly says "lost", which the rule `Kept` had always rejected. The options:

- Stop the readers meanwhile. That would hide a wrong byte or a "not found" just when they are most likely.
- Let `[outage]` excuse it. That would loosen every blackout, in which nothing may be called lost.
- A mark of its own, `[given up]`, which was chosen. It excuses only "lost", and the restore that met it, until 15 s
  after the nodes were started again. The final read is excused nothing. A record without the mark is judged as before.

## Do the new faults find anything?

Each of five patches from `scripts/mutations` was given one run of 45 s, with `--seed 2` and one kind of fault.

| Patch | Fault | Broken |
|---|---|---|
| `r20-delete-fragments-of-a-lost-block` | `give-up` | `Kept`, `Whole`, `Heals`, `Alarms`, `Observed` |
| `r20-ignore-a-disk-that-returns` | `give-up` | The same |
| `r20-forget-whatever-it-costs` | `give-up` | `Observed` |
| `r8-govern-by-an-old-registry` | `old-registry` | `Roots`, `Objects`, `Access`, `Heals`, `Observed` |
| `r8-a-moved-disk-loses-its-slots` | `swap` | **Nothing.** Two slots that are rebuilt break no promise. |

## The runs

bffa1f2 ran for 630 s on 20 nodes, a coordinator with its registry in a folder, and 2 S3 endpoints, each a machine of
one core. **Every promise was kept,** in 303,927 entries. There were 18 faults, and 24 more at the endpoints:

| Faults | How many |
|---|---|
| Power loss: 3 nodes; all 23 machines | 2; 1 |
| 3 nodes: isolated for 36 s; cut off from the other nodes; cut off one way | 1; 1; 1 |
| Frozen: 3 nodes; the coordinator | 1; 1 |
| 3 nodes: killed; with empty disks; with old disks | 2; 2; 1 |
| 2 nodes swap disks, and a third is killed | 1 |
| The registry: old; empty; 2 nodes killed during the second rebuild | 1; 1; 1 |
| 5 nodes given up, and back after 30 s | 1 |

While the five were given up, 10,153 blocks were lost. The last read said so 1 s after their start, and the grid was
healthy 10 s after it. Three other nodes then lost their disks, and the final read found all 45,679 blocks. Outside the
excuses, no read that had to retry waited over 4.9 s, and no write or lookup over 7.1 s.

Five runs on one machine, of 100 to 300 s, had 604,716 entries and one offence: a frozen endpoint ended by `SIGHUP`.
That came from the shell which had started the run in the background, and then exited. A stopped `sleep` meets the same
end there. So keep a run's shell alive.

## Repeated after the last fixes

a2fc028 kept every checked promise under the same scripts: 630 s, 20 nodes, 18 faults and 24 more at the S3 endpoints,
386,866 entries. The longest wait was 4.7 s for a read, and 7.5 s for a write or lookup. At the end all 66,261 blocks
were read back.
