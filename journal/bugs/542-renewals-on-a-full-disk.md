# Renewals on a full disk

**No bug.** The suspicion was that a receipt cannot be renewed on a full disk, since that needs room in the log.

A renewal writes a record only for a condemned block, at most once in an epoch. A batch without fragments may use the
whole reserve, as a deletion does, and checkpoints trim the log again. While other programs keep a file system full, it
goes to the overflow, and waits only once that is half full. No backup could then be finished anyway.

**Test.** `r14_receipts_are_renewed_while_the_disks_are_full`, in `tools/sim/tests/full.rs`, passed without any change.
