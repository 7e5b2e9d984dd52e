# 2200. The repair of 8+4 blocks filled the grid

**Who found it.** An independent test of the core, on real processes.

**How it showed.** A grid was 57% full, nearly all of it 8+4, and lost four nodes. Repair filled the eight old disks and stopped. 11 to 16 of 42
backups stayed on eight fragments, and no write was taken.

**Cause.** A file counted as far as its length, so repair stopped at a container's first lost 9+3 block. The 8+4 blocks behind it were *evacuated*
into a new container ([1520](../1520-eight-and-four.md)), and the old one stayed for the lost block. The old disks needed their data twice.

| Option | Why, or why not |
|---|---|
| Stop evacuating while backups still have room | The rest stays on eight fragments. |
| Punch the evacuated stretches out of the old files | It deletes in the very files that have last copies. |
| Record the 9+3 blocks as lost, so that repair leaves holes for them | It needs no new state, and was the first plan. But the log then lists half a supernode, each survey walks that list several times, and every such container is read again each few minutes, ahead of the verdict that commits wait for. |
| **Let a file count further for 8+4 blocks than for the others** | Chosen. It costs nothing for each block, and a returning drive ends the shortage by itself. |

**Fix.** The new owners write the 8+4 fragments at their old offsets, with zeros between. Two empty files beside the container say where its 9+3
fragments end, and how far the 8+4 ones go (`node/peer/extent.rs`). A disk answers that it lacks a 9+3 fragment beyond the first, since zeros would be
taken for rot. Evacuation is gone. What is left of it is one rescue, for the blocks that no repair in place can help (`protocol/rescue.rs`).

The same mistake was in compaction and splits. They rewrote containers that have a lost block, which frees nothing, and could take the reserve for
that. They now leave those alone.

**Tests.** `tools/sim/tests/tokens/mixed_parities.rs`, and the mutation `r6-repair-stops-at-a-lost-block`.

**Cost.** Two kinds of file in disk format 11. A request for a fragment has one more byte, and a disk looks up one more name in memory for each file
that it reads. Not timed. The zeros take as much room as the lost fragments did.
