# 2068. A bitmap is believed for data that lies elsewhere

**Found by** an independent test of the backups of disks. A version lacked a write, with exit 0: to a raw data file, to
a backing image's data file under libvirt, or to an overlay that held all of its disk's data.

**Cause.** The hooks did not look for those data files. And for a hook that prints no word, `put` went by the depths of
the data, in which such an overlay looks like no overlay.

**Fix.** The hooks offer no bitmap there. NBD cannot prove a chain's depth, so that optimisation is removed: without the
word, the disk is read whole.

**Test.** `a_write_to_a_raw_data_file_behind_the_images_back_is_not_missed` and
`no_write_to_an_overlay_is_missed_for_the_bitmap_of_its_backing_file`. The libvirt hook was tried only with a stand-in
for `virsh`.
