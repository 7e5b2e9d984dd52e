# 3003. A sector that was spared failed a restore

**Left open by** [2504](2504-sparing-a-drive-its-bad-sectors.md). Slow read errors on four disks had passed, and a restore was still told that its backup was lost.

**Cause.** A drive that is slow to fail answers reads of its proven bad sectors from memory, for up to ten minutes.

**Fix.** Only repair is spared. A client's read that meets an error on such a drive is made again, on the device.

**Test.** `a_restore_succeeds_as_soon_as_slow_read_errors_have_passed`.

**Cost.** A restore of a block that really is lost waits for the drive, and so may that drive's commits. The looks of repair, which never end, still do not.
