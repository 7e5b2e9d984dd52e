# Drives that were not mounted became new disks

**How it showed.** Five nodes started before their drives were mounted, and each made a new disk in the bare mount
point. The grid moved slots onto those. Mounting the drives then hid five peers at once, and no backup could be read.

**Cause.** A node created a disk's folder if it was missing, and an empty folder is a new disk.

**Fix.** `node run` creates no folder. It starts without that disk, or not at all if it has no other, and asks whether
the drive is mounted. `local up`, `local add` and `local start` make the folders of their own nodes.

**Test.** `a_node_makes_no_new_disk_in_a_bare_mount_point` in `crates/gridvault/tests/grid/wrong_disks.rs`.

**Cost.** The operator must make each folder, as the guide already said.

**Not covered.** A node that is given the mount point itself, against the guide's advice, cannot tell it from a new drive.
See [390](390-bare-mount-point-becomes-a-new-disk.md).
