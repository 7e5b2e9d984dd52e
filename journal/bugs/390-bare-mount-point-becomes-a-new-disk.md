# A bare mount point became a new disk

What [200](200-unmounted-drives-become-new-disks.md) left open.

**How it showed.** Five nodes, whose disks were the mount points themselves, started before their drives were mounted.
Once the drives were back, no backup could be read.

**Cause.** An empty folder is a new disk, and the grid gave those disks slots. Mounting the drives hid five peers of a term
at once, so it could never be fenced (R5).

**Fix.** Nothing on a disk tells a bare mount point from a replaced drive, which must go on working. So:

- The grid knows which nodes are up without a disk that they had. A supernode that has three slots on such nodes gives
  them no fourth (R12), so hiding them all is a failure that it survives. A slot may still stay in its node as a last
  resort, or a grid without a spare node could not repair four drives that are really gone.
- A node makes no disk in an empty folder whose mount point `/etc/fstab` lists, unless something is mounted there.
- A sibling: a node reached its files by path, so a drive that was mounted while it ran got the other disk's writes and
  deletions. The disk now fails if its path leads to another folder.

**Tests.** `r12_a_grid_recovers_after_five_nodes…` in `tools/sim/tests/terms/returning.rs`,
`a_mount_point_of_fstab_is_bare…`, `a_node_makes_no_new_disk_where_fstab…` and `a_folder_that_takes_the_place…`.

**Cost.** While more than three nodes lack a disk, their disks get fewer slots. If a fourth drive is replaced while three
are being rebuilt in a grid with no spare node, writes wait until one is done or, if blocks are lost, for `node forget`.
Each file that is opened, renamed or removed costs one more `stat`. Speed was not measured.

**Still open,** but see [546](546-bare-mount-points-one-after-another.md). Without a line in `/etc/fstab`, the grid may finish rebuilding some of those nodes before others start
bare. They then look like drives that were replaced one by one, and mounting more than three at once is like pulling
as many. Nothing is destroyed: unmount them again, and mount one at a time. Only an operator could tell the grid more.

**Attacked.** One byte that was not UTF-8, in `/etc/fstab` or in the name of any mount point, turned the check off without
a word (`an_fstab_that_is_not_utf_8…`). What held: 4 to 9 drives really replaced at once in 12 to 24 nodes, and nodes with
up to 8 disks. Where nothing was lost the grid mended itself, and otherwise it took backups again after `node forget`.
