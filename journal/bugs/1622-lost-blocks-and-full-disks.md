# 1622. Lost blocks, and disks that stay full

[543](543-lost-blocks-stop-rebalancing.md) proposed to release the containers that have no damaged block. That frees nothing where it matters:
the loss of four disks touches every container. The unit has to be the slot. If the owner has a verified fragment of every block, the lost ones
included, the old copy of that slot is no last copy. It is deleted if its disk is over half full.

That alone freed eight disks of twelve in the scenario, and the grid still took no backup. Two more causes hid behind it:

- Placement counted each slot with a previous owner as still arriving, so half-empty disks seemed to have no room for stand-ins.
- With that mended, the growing grid split its supernodes, and each child moved all of every container with a lost block. The data doubled.
  Such a supernode is no longer split just for balance while any disk is three quarters full.

**Left.** The scenario passes with 12 nodes added to 12. On real processes, with 6 added to 12 of 40 MiB, the grid was still full after 70 s.
That has not been traced. Disks with the bad sectors rightly keep everything, so they can only be relieved by stand-ins.

## A container that cannot be appended to

[882](882-a-bad-sector-at-the-end-of-a-file-fails-the-disk.md) made the copy wait for nine whole slots and a coordinator. But a container's old
file is kept, so nothing is given up, and it is now copied at once. A log still waits: four that were cut short could end a term too early (R5).
