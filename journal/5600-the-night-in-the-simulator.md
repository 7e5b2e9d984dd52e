# 5600. The night in the simulator

**Problem.** The night collapsed at 1,008 disks ([4162](4162-later-nights-on-separate-machines.md)), and each try at that size takes scarce machines. A study found the cause with a scale model in the simulator.
That model was a patch on 35 files of the product: a thread-local scale, switches for each cure, and counters. It could not be kept so.

**What the scale needed.**

| Constant | Options | Choice |
|---|---|---|
| The unit of a client's window, 256 bytes | Derive it from the leaf's size. That changes every test and seed with small leaves. | `Options::permit_bytes`. The base's cache counts in it too. |
| A root's bulk size, and the speed of a walk | | Two more `Limits` |
| The gap in nearby reads, the pages of tables, the size of a small tree | Pass limits through pure code | Left unscaled |

**What the counters needed.** Nothing in the product.

- A wrapper around each daemon's `Service` counts and times requests, and names the request in a task-local. A wrapper around its `Host` hands that name to the tasks that it starts.
  The disk reads it when a job is submitted. So an arm's time is known by file and by request, which the study knew for only two kinds.
- A leader already traces what each batch holds. The example's subscriber counts those events.
- The time of a roll call itself is lost. The wait for one, at the coordinator, stands in its place.

On the same prepared grid of 240 disks, before any cure:

| | MB/s a disk | Terms ended | Called slow | Longest stall, s | Arm s a GB |
|---|--:|--:|--:|--:|--:|
| The study's model | 48.5 | 63 | 5 | 23.1 | 8.9 |
| This one | 48.8 | 63 | 5 | 20.2 | 9.4 |

**Faults of the model, found by using it.**

- Each fragment of a scattered read cost a seek, so compaction seemed to stall backups for 15 s. Neighbours now share a request, as in `os`.
- A client's connection was lost if its node waited for a core at the instant of one ping. It now takes 1.5 s of silence.
- A container's tail stands for 26 MB and not for 1 MiB, so one write held the arm for 110 ms. It now goes in turns of 16 ms. It still has too few seeks, but twice the real bytes, and the two cancel:
  0.55 arm s a GB, where 240 real nodes took 0.6.

**What it cannot show.** Messages are not to scale, so links and cores are ample. It missed both the stalls that repair's traffic causes on real machines, and the hold on writers that long round trips cause.
`--full` only makes the nodes see little free space: the old data is never read, and its index is not there.

**It was not made quicker.** Both steps have a flat profile: the largest entries are `memmove` at 5 to 6% and the allocator at 4%, and the heap has huge pages already. A simulated half minute of 240 disks takes
250 CPU s, and of 1,008 disks at twice the rate 1,400. To prepare a grid on several cores would take several worlds. The prepared file is the saving: it stays good until clients place or cache otherwise.
