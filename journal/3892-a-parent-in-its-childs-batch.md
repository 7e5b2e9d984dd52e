# 3892. A parent in its child's batch

**Problem.** R1 asked for a receipt for each child, so each level of a tree took a batch of its own, one after another.

**Decision.** A child needs no receipt if it has no data, comes earlier in the same write, and has the same home as its parent.
The client gives its own pointer blocks of all levels one home. An upper block that the base has too keeps the base's home, so an
unchanged stream still has the same top, and writes nothing.

## Why P2 and P3 hold

They rest on this: a block in the index has its whole subtree stored, or else the loss is known.

| The child | What happens |
|---|---|
| Is new | Both are records of one manifest, which a failover keeps or voids as a whole. Neither has fragments. |
| Has an expired receipt | The leader gives the parent the child's oldest receipt. They are applied in one epoch, so both are refused. |
| Is a hit, and so has no record | That is a receipt of the leader's epoch (R15), and the parent expires with it. |
| Is condemned or marked as damaged | It is written again with its own receipts, as ever. Its content is in the log, so it cannot be unreadable. |
| Lies in another supernode, since prefixes are longer than homes | The gateway writes level by level. If a split overtakes it, the leader refuses for now. |
| Is described wrongly | The gateway compares the blank receipt with the block. |

**A leaf may not do the same,** though that would save the last batch of pointer blocks. A batch that was never acknowledged can
survive in four logs, with four fragments (R6). Going by the code, its pointer block could be found whole, and be a hit over a leaf that
nobody can read. A round would then count that leaf as referenced, and so as lost. The scenarios are in `terms/one_batch.rs`. The mutation
`r1-let-a-leaf-share-its-parents-batch` allows such a write. It is caught because the write is not refused: the scenario's one order of
events did not lead to the wrong hit.

**No waiting.** Waves end out of order, so two writes can each hold a child of the other's parent. A prototype hung that way. A write
waits only for the children of its lowest level, and takes along those higher blocks that are ready.
