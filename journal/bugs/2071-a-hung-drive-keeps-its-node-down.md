# 2071. A drive that hangs keeps its node from starting

**Found by** an independent test of the operator's procedures. After a restart the node stayed down with all its disks,
and nothing named the folder.

**Cause.** The start waited for every drive's first mount.

**Fix.** Once one disk of the grid has been read, the node waits 20 to 40 s for the others. It then names them as
absent, and takes each in when it is done, as it does a drive that is mounted late.

**Test.** `a_drive_that_hangs_as_its_node_starts_is_named_and_taken_in_later`.
