# 1153. Runs of the fault tests up to 0.1.0

As docs/promises.md had them at 128ae735.

## The last run

**Every promise that was tried was kept by 182b6408,** through 15 minutes on 20 nodes, each a machine of its own, with 196
splits and 191 epochs. The faults included power loss on the whole grid, five kinds of partition, slow, old and empty
disks, only 11 nodes up, and 5 nodes that were given up and came back. The record has 519,720 entries. While at most 3
nodes were down, no retried read waited over 4.8 s, and no write or lookup over 13.2 s. That wait outlasted the receipts
of 3 backups in 3,041, at epochs of 3 s, and they failed with an error that said so. Rot, full disks, wrong clocks, joins,
drains, swapped disks and an old or empty registry were tried on one machine only, for 8 minutes, also with no offence.
A loss for good was not tried. [The journal](124-homes-and-bases-on-separate-machines.md) has the details.
Registries and swapped disks were last tried on separate machines
[with a2fc028](082-fault-injection-with-operator-errors.md).

The longest run is older, and had no checks of R20, old registries, annotations or S3's refusals. 056b79e kept every
promise through 33 minutes on 24 to 26 nodes, each a machine of its own. There were 61 faults, and 105 more at the S3
endpoints. They included power loss on 3 nodes and on the whole grid, partitions, old, empty and rotten disks, and a
lost registry. The record has 1,761,326 entries. While at most 3 nodes were down, no retried read waited over 4.9 s, and
no write or lookup over 16.2 s. Only `Twelve` was not tried there. The same commit passed 20,000 seeds of the simulator.
[The journal](067-fault-injection-with-s3-and-locks.md) has the details, and the bugs that the runs before it
found.

## Runs since d86f5c5

A second check, which is not part of this repository, uses only the command line and S3. It was written from the documents
alone. It runs 18 nodes and more, each a process with its own network, on one machine, and judges 43 promises through 22
phases of faults under load. It cannot see a missing sync, and tries no wrong clocks, lost registries or permissions.

| Commit | Seed | Calls | Promises broken |
|---|--:|--:|---|
| d86f5c5 | 2701 | 18,413 | 8. In a crowd of restores with three nodes down, 160 of 200 failed, and so did 2 backups. With four nodes down, 10 of 53 calls showed a backup that was acknowledged and could not be read. On full file systems 6 restores failed, and the status raised false alarms. A restore over a slow link failed. |
| ff729c47 | 2702 | 17,201 | None. The slowest restore in the crowd took 204 s. |
| c390f143 | 2711 | 14,335 | None. The slowest restore in the crowd took 174 s. |
| 2622f6fe | 2712 | 12,729 | None, with a debug build on a busy machine. |
| 8a3c4690 | 2713 | 18,423 | None. The slowest restore in the crowd took 202 s. |
| 83f4a599 | 2714 | 15,867 | None. The slowest restore in the crowd took 159 s. |
| aa543154 | 2715 | 11,284 | None, at a load average of up to 316. |
| 21d9361d | 2716 | 12,072 | None, at a load average of up to 303. |
| cb377970 | 2717 | 16,734 | None. |
| ffa03703 | 2718 | 19,432 | None. |
| ffa03703 | 2719 | 12,372 | None, at a load average of up to 200. |
| 92296441 | 2720 | 15,260 | None. |

`gridvault-faults` ran for 30 minutes on aa543154, with all its faults and seed 601, on one machine that other work kept
very busy. The record has 531,602 entries, and no lost data or wrong answer. **Two promises were broken.** Two writes waited
30 and 36 s while two nodes could call nobody ([603](bugs/603-nodes-that-cannot-call-stall-writes-again.md)). One
backup in 1,845 failed with expired receipts ([601](bugs/601-deletions-keep-a-new-term-from-writing.md)), which only
the [stricter checker](bugs/600-checks-that-were-weakened.md) reports. Both have been mended since.

With those fixes, a debug build ran for 20 minutes with the same seed, and made 297,955 entries. No backup failed, and no write
waited over 25 s. **One promise was broken:** a read waited 16 s for its turn at a gateway that lost 30% of its packets. The
run before did not record such waits. That has been [mended since](bugs/604-a-restore-stays-at-a-gateway-that-loses-packets.md).

5e76e174 then **kept every promise for 30 minutes,** with all faults, the same seed and `--busy`: 253 faults, 163 splits, 282
epochs and 4,304 backups. A read waited 6.5 s at most, and a write 17 s. So did 92296441, with seed 602: 231 faults, 179
splits, 274 epochs and 4,363 backups. A read waited 8.5 s at most, and a write 10 s.

Separately written checkers then found over 60 more bugs on real processes, many of them in the fixes for the others
(journal, 683 to 692 and 780 on). So a run that keeps every promise shows less than it seems to.

Besides the 1,000 seeds of `scripts/test`, the simulator ran 2,000 new ones on 5ace4f59 and 2,500 on 92296441, and none failed. Of 1,500 on
1c67956f, [one did not settle](bugs/953-a-slow-grid-does-not-settle.md). A search on
ffa03703, which was stopped before its end, found one grid that never settled (journal, 912).

All mutations that were added or rewritten since d86f5c5 have been run, most of them on bae65200 or b9eb6dac. Twelve survived and one timed out, and each
of those has been [given a test that catches it](bugs/720-mutations-that-survived.md).

That check was run three more times, on aa543154 and the first fix after it, with 21,203 calls and these faults besides:

- Real power cuts, of some machines or all, by shutting ext4, XFS and Btrfs down without a flush. Some came during splits,
  a drain and garbage collection, or on full file systems.
- Wrong clocks; old, lost and full registries; swapped and moved disks; and nodes that were given up and came back. Some
  of these came together.

Further clients tried locks, revoked tokens, `--replace`, the audit log and the metrics throughout, and the recovery tool
read the disks that power cuts had left. No data was lost, and no answer was wrong. The first two runs reported offences
that were traced to the check's own mistakes. Reading the code then found [two](bugs/620-wrong-clock-hides-admin-commands.md)
[bugs](bugs/621-power-cut-undoes-a-revocation.md) that these runs had missed.
