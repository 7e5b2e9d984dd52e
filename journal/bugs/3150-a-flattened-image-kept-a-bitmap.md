# 3150. A flattened image kept a bitmap that lacked its changes

**Found by** an independent test of the backups of disks. After an image had been flattened and copied in place, `put --export-with qemu` stored old data, with exit 0.

**Cause.** The hook's word describes the backing files, and a flat image has none both before and after. Of ten ways to flatten that were tried with QEMU 10.0, three leave a
bitmap of the right name with too few marks:

| Way | What the bitmap lacks |
|---|---|
| A snapshot's overlay gets an empty bitmap of the same name, as libvirt gives it. Then `convert --bitmaps` | All writes before the snapshot |
| The same, with `rebase -b ''` | Those that wrote zeros |
| `rebase -u` gives a flat image a backing file. Then `convert --bitmaps` | What that file had in the image's holes |

**Fix.** With each bitmap, the hook adds a disabled one, `NAME-origin`, and offers the first only while the second is there. Snapshots pass on only those that are enabled. And a new
bitmap begins with the image's unallocated ranges marked.

**What lost.** The image's inode and time of birth, which `cp` over it keeps. A few marks as a canary, which `rebase` sets too, since it marks all that it copies.

**Cost.** One full read after the upgrade. Each night reads a leaf or two at each edge of an unallocated range, and none of the range itself.

**What is left.** libvirt can add no disabled bitmap to a running machine. So its hook's word now has the top image's path, inode and time of birth, which shows an overlay that was
flattened by `blockpull` or moved into place, but not one that was copied over the original while the machine was off. To read all after each start of the machine would cure that, but
libvirt's ids of starts come again. That hook was tried only with a stand-in for `virsh`.

**Tests,** in `disks.rs`: `an_overlay_that_is_flattened_and_copied_over_its_image_is_backed_up_as_it_is` and `what_a_backing_file_has_left_in_the_holes_of_a_flattened_image_is_backed_up`.
