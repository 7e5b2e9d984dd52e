# 2102. Tombstones of originals, and holds that are a site's own

**Problem.** `sync --deletions` took every difference for an intention. It could not do otherwise: a source kept no record of what
it had deleted, and a target none of who had set a hold. Independent tests of the second site lost copies in both ways.

**Choice.** Disk format 11 has both records.

- Every deletion of an original leaves a tombstone with the version's id, so a number that is given out again after a rollback
  names nothing. They have a table of their own, of 16 MiB in each supernode. In one table with those of copies, a busy bucket
  would have pushed those out, and deleted copies would have come back. A version that returns loses its tombstone.
- `Root::has_own_hold` says that a hold was set in this grid, and the leader refuses a copied amendment that would shorten it.
  Holds of older formats count as own, since nothing says otherwise. A lock needs no such mark: nobody can shorten one.

**Tests.** Those whose names begin with `r23_` in `protocol/state/roots/tests.rs`.

**Cost.** Up to 16 MiB more in each supernode's memory and checkpoint.
