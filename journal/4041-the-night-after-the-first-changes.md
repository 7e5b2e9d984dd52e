# 4041. The night after the first changes to disks, batches and slow nodes

These runs measure the changes of [3800](3800-commits-go-first-on-a-hard-disk.md), [3801](3801-the-journal-overwrites-its-old-segments.md),
[3833](3833-a-budget-of-each-disks-time.md), [3861](3861-a-slow-node-stays-out.md) and [3891](3891-a-wave-is-one-batch.md) together. Those
entries have what each gains by itself, from smaller trials. The machine was quiet, with 32 cores and 128 GiB, and each run had a new seed.

## Unpaced, by turns

| | 9d180e52 | e5410a71 | Mark |
|---|---|---|--:|
| Mean, MB/s a disk | 130.7, 124.7, 122.0 | 271.3, 273.5, 283.4 | 249.4 |
| Worst 5 s | 35.8, 32.7, 37.2 | 253.8, 244.7, 252.9 | 124.7 |
| Longest stall, s | 4.4, 5.2, 5.3 | 1.2, 1.2, 1.1 | |
| Arm seconds a GB | 5.6, 5.5, 5.9 | 2.9, 3.0, 2.8 | |
| … the journal; its commits | 2.3 to 2.5; 2.0 to 2.2 | 1.7 to 1.8; 0.1 | |
| … after the night | 0.3, 0.5, 0.4 | 0.1, 0.2, 0.2 | |
| The largest node, MB | 129, 132, 123 | 358, 351, 401 | |

**The nodes' memory has nearly tripled,** and the benchmark's method puts such a gain in doubt. A program with only the journal's changes kept
126 MB and had most of the gain, in a smaller trial. The larger writes are the likely cause, which was not traced. Bundles of new data have
been made smaller since these runs.

## Trials that are in the history, and not in the code

| Commit | Trial | Why it is out |
|---|---|---|
| 34c0ef3b, 58cbd640 | Repair writes its pieces without a commit for each, and moves hurry on nearly full disks | Finished too late to be checked |
| a8ec8227 | The empty batch after a root waits a second | It broke four scenarios of R7 ([3891](3891-a-wave-is-one-batch.md)). |
| 6987d18b | A peer remembers the bases of the deltas that it has read | Not measured |
| 2f2fbcc4 | More of a file is in flight | It gained nothing. |
