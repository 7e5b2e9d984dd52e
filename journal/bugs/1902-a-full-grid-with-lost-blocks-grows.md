# 1902. A full grid with lost blocks spreads onto new nodes

[1622](1622-lost-blocks-and-full-disks.md) left a run untraced: 12 full nodes of 40 MiB with rot in four, 6 added, and still full. It had four causes.

| Cause | Change |
|---|---|
| Each supernode gave three full owners stand-ins, and expected them back because it had lost blocks. No slot moves until that wait is over. | Lost blocks make no difference there. The exception dated from when a move freed nothing. |
| A disk with rot in one file kept all files of that slot, since the new owner lacked one fragment. | The unit is the file: it goes once the owner has verified every fragment of that container. |
| Supernodes with lost blocks were split while disks were under 75% of their capacity, though the scenario's are full at 63%. | It is 75% of what the disk can hold. |
| A disk that got a slot back kept hard links to its old files, so giving the slot up again freed nothing. | The links go when a disk that is no owner is told to delete the file. |

The last was a wrong guess at why one disk stayed full: eight seeds ran exactly as before. That disk's stand-in was waiting out `--rebuild-after`. The change stays,
since the links take the room once that wait is over; its gain was not measured apart.

**Measured,** on real processes, with the first two changes. With rot in the oldest file of each slot, the grid took backups within 10 s of growing, and its disks
held 20 to 27 MiB. When the rot was undone, every backup restored. With all four, the scenario passes with 12 of 12 seeds.

**What stays.** In the original run nearly all bytes of the four disks are in files with a lost block. Those are last copies, and stay. The other 14 disks
reached 75%, above which none stands in, with six slots to go. So the added nodes must have room for such files a second time.

**Cost.** A deleted file's garbage may hold an older copy of a block that is lost elsewhere. Only the recovery tool could have used it, and an owner's compaction deletes the same.

## Looked at, and left

- **A log's unreadable page** ([882](882-a-bad-sector-at-the-end-of-a-file-fails-the-disk.md)). Four logs that were cut short could end a term too early (R5). Without a coordinator no
  new term could use the disk anyway.
- **`sync` of a sealed version that has lost a list.** The target takes no pointer block without its children (R1), and a list is encrypted, so `sync` cannot make one.
- **An empty grid's rate** seemed a fifth lower after [1620](1620-compacting-ahead-of-need.md). One `put` of 512 MiB of new data on 13 nodes in memory, by turns, at a load average of 180:

| | The grid's CPU s | The client's | Syncs | MB written | Seconds |
|---|---|---|---|---|---|
| 6abab656 | 3.50, 2.94, 3.47 | 1.69, 1.49, 1.67 | 3,624, 3,580, 3,561 | 736 | 3.8, 2.6, 3.2 |
| 259f3494 | 3.17, 3.76, 3.67 | 1.43, 1.62, 1.63 | 3,889, 3,964, 4,058 | 746 | 2.6, 3.0, 3.2 |

There are 11% more syncs. The CPU times overlap, and so busy a machine says nothing of rates. A grid that is 85% full was not measured again.

## Taken back

da0a64c9 was reverted after a review. A container that is still in use can hold the old coding of a block that a partial rewrite has moved.
If the block is then lost in its new container, judging each file alone deletes that last copy (R20). This was found by reading, and not reproduced.
The likely cure is to keep the files of containers that have damaged or short blocks. Until that has been tried, a full grid that waits is the lesser
harm, and the test is ignored as a known issue.
