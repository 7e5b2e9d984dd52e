# 4133. A full grid, and where the arms' time goes

20386733 ran on 32 quiet cores, built for release without LTO. It has the changes of [4130](4130-each-urgency-has-its-own-share.md) to
[4132](4132-a-nodes-memory-and-a-disks-headroom.md), and others' of the same day.

## `night full`

**One run,** with seed 832556142661, where three are asked for. It met every mark.

| | Result | Mark |
|---|---|---|
| Bytes done, each night | 100% | 98% |
| Longest stall | 1.2 s | 5 s |
| Full after each day | 86.44, 86.29, 86.01% | The last at most 0.1 above the first |
| Disks that refused backups; failed or wrong backups | 0; 0 | None fails |

The grid began at 85.2% and peaked at 89.5%. A trial of 4de0bab8 on 16 disks of 2 GiB at 77% had met the marks too, so it is not known which change was needed, if any.

## The roofline

A later GB sends 30 to 36 MB. With parity and manifests, the disks get about 56.

| Arm seconds a GB | Least | `unpaced`, at 289 MB/s a disk | Timetable at 2efa0bf9 | What decides it |
|---|--:|--:|--:|---|
| The journal's bytes | 0.35 | 0.33 | 0.4 | |
| The journal's seeks | Near 0 | 1.5 | 3.2 to 4.3 | One for each sync, and it syncs whenever a commit waits |
| Containers and logs | 0.6 | 0.6 | 0.9 | A seek for each MiB; small disks flush more often |
| Reads that show a disk to work | 0 | 0 | 1.0 to 1.6 | [4131](4131-reads-of-no-bytes.md) |
| Collection, repair and moves | 1.3 | | 2.2 to 2.6 | The timetable's 110 to 125 MB, at 2 MiB a seek |

**The journal's seeks were left alone.** They are elastic: a GB has 530 at 59 MB/s, 410 at 118 and 182 at 289, since a busy arm makes larger groups. A pause between syncs would lower the
figure and lengthen every batch, and other work already gets every other turn. That is an argument, and was not tried. So a GB still costs far more than its bytes.

A trial of the timetable on 18 nodes, with 4130 and 4131, had 17 seeks a GB for reads of no bytes, where the full size had 120 to 200. Its drafts took 0.5 arm s, where that had 0.8. It
took 9.7 in all, since a small grid repairs more for each GB. Compaction's reading four stripes at a step was not measured by itself.

## Memory

The largest node of `unpaced` had 128 MB, as at 9d180e52. That of `full` had **454 MB,** although a node now recodes at most three containers at once. So the bound of 4132 holds the peak, and has not lowered
it. That takes rows that are sent in pieces.

## Fast disks, against 9d180e52

`compare --tools gridvault baseline --repeats 3`, with `--scale 0.25` for the nights. Each figure is the median (worst).

| | 20386733 | 9d180e52 |
|---|--:|--:|
| Small backups a second | 509 (482) | 519 (512) |
| … median and slowest 1%, ms | 13.8 (14.7); 49.6 (53.3) | 13.2 (13.7); 39.5 (46.4) |
| First night, MB/s | 325 (306) | 433 (371) |
| … CPU s/GB; a backup's median s/GB | 15.0; 14.7 | 17.4; 15.3 |
| Later nights, MB/s | 878 (713) | 1,265 (841) |
| … CPU s/GB; a backup's median s/GB | 2.00; 4.11 | 2.35; 3.65 |

**So "no slower" is missed:** by 2% for small backups, and by 25 to 31% for eight clients' short nights. Those runs are short and vary widely. The cause was not traced.
