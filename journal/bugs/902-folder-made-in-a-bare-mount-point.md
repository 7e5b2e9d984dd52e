# 902. A folder that was made in a bare mount point became a new disk

**How it showed.** A review of the code, of what [546](546-bare-mount-points-one-after-another.md) left open. A disk's folder lies
inside a mount point that `/etc/fstab` does not list. The drive fails to mount, something such as a provisioning tool makes the
folder again, and the node takes it for a new disk, which the drive later hides.

**Cause.** A node remembered a mount point only if that was the disk's folder itself.

**Fix.** The note now says how many levels above the folder the drive is mounted. An empty folder is refused if nothing is mounted
there or further in. A new drive in the old place works as before, and so does a disk whose files have been moved off its drive. The
empty notes of before mean what they did.

**Test.** `a_node_makes_no_disk_in_a_folder_that_somebody_has_made_in_its_bare_mount_point` in
`crates/gridvault/tests/grid/wrong_disks.rs`, which needs root.

**Cost.** A note for each disk that is not on the root file system. An operator who takes a drive away for good, and wants a new disk
in the same folder without one, must delete the file that the error names.

**Attacked.** A tester, on real processes, found that a full file system or a power cut left the note empty. That has the old meaning,
so the node then refused a disk that was mounted. The note is now synced and renamed into place. The test is
`a_note_of_a_mount_point_that_could_not_be_written_refuses_no_disk`.
