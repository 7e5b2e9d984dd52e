# 926. After `rebuild --force` and `forget`, returning nodes lose their newer backups (see 940)

**How it showed.** A tester, on real processes, stopped three or four nodes and went on with backups. Then the other 12 and the registry
seemed lost. It was rebuilt by force from the stale nodes, and the 12 were given up with `--accept-data-loss`. When they returned
undamaged, the newer backups were deleted from their disks: with three stale nodes at once, and with four after a second rebuild. `verify` then
called all whole, although one version was still listed whose blocks were gone. Either flag alone did no harm.

The same tester then found it with the registry intact. The one survivor of 12 ran on an old copy of its disk, and the other 11 were given up.
When they returned, all that was newer than the copy was deleted from them. With an old copy of the registry in the place of `--force`, `verify`
called whole backups broken, and nothing was deleted within a minute. That case is still open ([945](945-old-registry-copy-makes-a-second-grid.md)).

**Cause.** A term that is ended with under 9 real answers may lose acknowledged batches, and nothing records that. Disks that are given up count as fenced, and as bound to the coordinator. So the forced branch continues a term that had long been
ended, and may be confirmed. Both branches have then continued one supernode, which R8 assumes cannot happen. The forced one has the
higher terms, so its leaders release the other's containers as unknown to them.

**No fix was built at first.** [940](940-returning-disks-set-cut-off-backups-aside.md) has the one that followed. A node cannot tell this fork from the ordinary return of a drive that was given up, since a confirmed map lists no
ancestors. A cure needs three things: a map that records for good where each term was ended with under 9 answers; a node that
sets a disk aside whose log goes beyond that end; and a `rebuild` that refuses to merge such tips. That is a new format of the map and a change to R8. It was
found too late to be tried in the random runs, and a mistake in it would keep ordinary returning drives out. Refusing the `forget` would leave no way
to go on after such a disaster.

The guide and `node forget` no longer promise that such drives are safe, and say to copy them. That is a warning, and no fix.

**Test.** `tools/known-issues/operations/forced-rebuild-and-forget-destroy-returning-disks.py` and
`old-copy-and-forget-destroy-returning-disks.py` beside it, which are expected to fail.

**Cost.** None here. 940 has that of its fix.
