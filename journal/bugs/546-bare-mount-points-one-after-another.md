# Bare mount points, one after another

What [390](390-bare-mount-point-becomes-a-new-disk.md) left open. **Partly fixed.**

**How it showed.** Four nodes started one after another on bare mount points that `/etc/fstab` does not list, and the grid
repaired each in between. Mounting the four drives then hid four peers, and nothing could be read.

**Cause.** By then the grid cannot mend that. What was written meanwhile has eight fragments in reach, and a node has no right
to look under a mount. Giving the hidden disks up unasked would be `node forget --accept-data-loss`, for disks that are whole.
So the new disks must not be made.

**Fix.** A node notes in its state folder that a disk's folder is a mount point, and refuses that folder while it is none. The
error names the file to delete if that is meant. A new drive in the same place is a mount point, and works as before. The
package's unit now has a state folder, and a local grid's nodes keep theirs inside the grid.

**Test.** `a_node_remembers_that_its_disk_is_a_mount_point` in `crates/gridvault/tests/grid/wrong_disks.rs`, which needs root.

**Cost.** An operator who takes a drive away for good, and wants its mount point to be a disk, must delete one file.

**Still open.** A node cannot remember if it has no state folder that it can write and that lasts, nor see through a container's
bind mount. A folder that somebody makes inside a bare mount point is refused since [902](902-folder-made-in-a-bare-mount-point.md),
unless the place still looks mounted. The expected failure does that. The node then sees an empty folder on another file system in
its drive's place, which is just what it sees after the drive has been replaced, and that must go on working. So only an operator's
word for each new disk could end this, and a node that is started on a wiped folder would then no longer be repaired by itself.
Unmounting the drives again brings all back.
