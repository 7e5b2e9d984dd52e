# A backup was acknowledged on blocks that were out of reach

*2027-01-05*

Overturned by [1060](1060-a-backup-is-checked-as-it-commits.md).

**How it showed.** Four nodes of 18 died. Backups of last night's data, begun in that moment or half a minute later,
exited 0 and could not be restored. Their clients still had the data.

**Cause.** A hit wrote nothing and asked nobody. A leader went by its last survey, and for a pointer block by the map's
`loss_suspected`. Both say only that nobody has noticed a loss yet.

**Fix.** A receipt for a stored block needs evidence that is gathered after the request has come in. A disk *attests* by
reading from its device, since an idle disk may be dead without knowing it, and by naming no later term.

- For a leaf, and for a write of a block that is stored already, the leader needs nine attestations from each set of
  mounts that its survey relies on. Nine owners would not do: three of them may be empty stand-ins.
- For a pointer block, the gateway asks every disk. It needs the same of every supernode, and each leader's word that its
  survey found no loss. Otherwise the block is missing, and the client goes down to the leaves. So a backup that needs
  nothing of the dead supernode still succeeds.
- Deriving asks nobody, as before. It starts from a receipt for the base's top, which this backup got by such a hit.

A check when the root is written was the alternative. It would ask the whole grid for every backup, however new its data,
and refuse them all while any supernode is down.

P1 to P4 still hold, since the change only withholds receipts. A hit needs nine disks, and so survives three failures.

**Tests.** `tools/sim/tests/terms/attesting.rs`, for nodes that are killed or frozen and for disks that die. The
random runs have a new theme, old data. With the attestations taken out, it finds the bug in 63 of its 129 seeds below
1,000.

**Cost.** The peer protocol is version 7. A query that hits a leaf takes one more round trip, 12 calls and 12 small reads
of devices. One that hits a pointer block takes a call and a read for every disk of the grid: once for a backup on a base,
and once for each wave of stored data without one. Concurrent queries share these checks. While a term changes anywhere,
such a query waits for its first survey, for about 2 s at most. The time was not measured, nor was a large grid. A backup
whose leaves lie in a supernode that is down waits for it and fails: the client does not move them to other homes.
