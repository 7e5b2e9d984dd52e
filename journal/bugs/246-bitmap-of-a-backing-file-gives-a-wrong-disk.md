# The bitmap of a backing file gave a wrong disk

*2027-01-05*

**How it showed.** After an overlay was made, `qemu-nbd` exported the backing file's bitmap. `put` missed the overlay's
writes, and every later version inherited that.

**Cause.** NBD tells only a bitmap's name.

**Fix.** `put` asks for `qemu:allocation-depth`, records the greatest depth with the checkpoint, and reads everything if
it differs. The guide's recipe now offers it.

**Test.** `disks::the_bitmap_of_a_backing_file_is_not_believed_for_a_new_overlay`.

**Cost.** One more pass over the disk's extents (not measured), and one full read when the server begins or ceases to
tell the depth.

**The second fix.** A server that does not offer that context gives the client nothing to tell the two cases apart by,
so its bitmap is no longer used. Nor does an equal depth prove anything: one overlay may have been committed and another
made. So all data above the deepest image counts as dirty.

**Test.** `disks::no_write_to_an_overlay_is_missed_for_the_bitmap_of_its_backing_file`.

**Cost.** Every night is a full read with such a server, as libvirt's may be. A disk with an overlay is read for all that
the overlay holds.

**What is left.** A backing file of which no data shows any more, and whose bitmap is exported. That is a bitmap that
lacks writes, as in [405](405-bitmap-made-anew-gives-a-wrong-disk.md).
