# 781. A scrub read the page cache, and not the device

**How it showed.** A tester found it, on real processes. Bits were flipped on the devices of three nodes while the files were
cached. `verify` said that all was whole, and mended nothing. Once the cache was evicted and three other nodes had died, the
backup could not be read. Earlier tests had flipped bits through the file, which changes the cache too, as the simulator did.

**Cause.** Containers, logs and runs were checked with ordinary reads. So was a file that is read back after a repair, but for
its first page.

**Fix.** Each check first evicts its file from the cache, having synced it if it has changed. Unlike direct I/O, that works on
ext4 with `data=journal` and on compressed Btrfs. A disk that has failed or is overflowing evicts nothing, since after a failed
sync its cache may have bytes that its device lacks.

**Tests.** `a_scrub_mends_rot_that_the_cache_hides`, in `tools/sim/tests/disks.rs`, and `a_file_that_has_been_evicted_…`, in
`crates/os/tests/device.rs`. In the random runs, the cache now hides the rot of some nodes.

**Cost.** Every check of a file reads the device, that of a term's last container too. It was not measured.

**Left.** Btrfs keeps a file of up to 2 KiB among its metadata, and ZFS has a cache of its own. Neither is evicted, so their
own scrubs must find such rot. A copy that a repair has just written and synced counts as checked, without being read back.
