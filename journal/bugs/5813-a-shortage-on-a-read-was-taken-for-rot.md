# 5813. A shortage on a client's read was taken for rot

Left by [4909](4909-open-files-outgrew-their-limit.md). A disk that lacked descriptors or memory sent an empty fragment, and listed it as unread. The reader reported that file as
corrupt. If the block could not be decoded, its container was quarantined, and the disks distrusted all their files.

Such a read now fails as a whole with `NotNow`, as a fill's does. The reader asks others, or the client tries again.

**Test.** `a_read_that_meets_a_shortage_is_not_taken_for_rot`.
