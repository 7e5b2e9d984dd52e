# 5810. An erasure passed over a running backup, and over a copied drive

Found by a test of the operator's tools on real processes ([4915](4915-found-and-not-yet-tried.md)). `gc --erase` exited 0 with the deleted bytes on the
disks. It looked only at versions, and at the disks that the map gives to their nodes.

**A disk that the grid does not use** is never swept. Its node now lists it among its `kept_files`, if it has any supernode's files.

**A running backup** renews the receipt for the top of its base, which keeps that whole tree.

| Way to know of it | Verdict |
|---|---|
| The records of jobs | They have only each job's latest run, from 3 s on, and nothing of a client that does not report. |
| Poll the nodes' `oldest_receipt` | It lingers 3.5 s, so it blames a backup that ended just before, and a slow poll misses one. It names nobody. |
| Leaders count the blocks that only a touch keeps | It cannot tell last night's blocks from tonight's, names nobody, and needs level 13. |
| Refuse renewals during an erasure | That fails every tenant's backups. |
| **A gateway notes each token that presents a receipt of an earlier epoch during the erasure** | Chosen. |

The first guess was to note only the receipts of the erasure's first epoch. But a client asks for its base's receipt only when it first needs it, which may be two
epochs later. The notes travel as text in the report's `kept_files`, so they need no new level, and a gateway of 1870718e fails the erasure too. The command collects
them at each poll, in case a gateway restarts.

**Cost.** On a grid where backups never pause, the command always exits 1, and names tokens of unrelated domains. It names their domains for that reason.

**Left.** A backup that only queries a deleted block, and dies within that epoch, keeps the block for some epochs unnoticed.

**Tests.** The last two in `grid/erasing.rs`.
