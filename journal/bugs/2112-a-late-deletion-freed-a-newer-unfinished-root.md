# 2112. A late deletion freed a newer unfinished root

**Found by** an independent test of the raw API.

**How it showed.** The deletion of Monday's unfinished root arrived after Monday's backup, and freed that of the next one.

**Cause.** Unfinished roots were numbered from those that their key still had, so each backup began again at 1.

**Fix.** A supernode counts them, across all its keys. A count for each key lost, since it would have to outlive the key. Records of
format 10 keep the old numbering, because later records name those numbers.

**Test.** `r2_a_late_deletion_frees_no_newer_unfinished_root`.
