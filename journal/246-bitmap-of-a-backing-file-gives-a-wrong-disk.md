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

**What is left.** A server that does not offer that context gives the client nothing to tell the two cases apart by,
other than reading the disk.
