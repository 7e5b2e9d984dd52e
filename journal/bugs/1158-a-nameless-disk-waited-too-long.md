# 1158. A disk that had lost its identity stayed absent after one slow try

**How it showed.** Seed 811: the grid was settled, and a disk still had files that nobody needed. That disk could not read its identity, and was
waiting for enough others to work. Its node was frozen for 4 s while it asked them, so the next try was put off by 23 s.

**Cause.** The pause after a mount is four times as long as the mount took. [911](911-a-slow-mount-keeps-a-disk-failed.md) had exempted a disk that may
give its bad sectors up, and the new loop for absent drives ([1040](1040-only-disk-init-makes-a-disk.md)) had lost that.

**Fix.** A disk that waits for others is tried every 2 s. That reads its logs each time, on a disk that does nothing else.

**Test.** `a_slow_mount_does_not_keep_a_disk_absent_that_may_take_a_new_identity`.
