# 2554. Old copies that were started slowly went on

**Left open by** [1020](1020-a-grid-never-goes-back-in-time.md). All disks are replaced by old copies, and the nodes start 20 s apart. A supernode that has written nothing since
gets its nine first, and goes on. It then refuses the originals, and the others refuse the copies. A scenario showed that for each of eight orders.

**Cause.** Copies showed only when a term was fenced, which takes nine disks. The wait for that was limited, so that one dead supernode would not stop the rest.

**Fix.** The coordinator asks the disks of a supernode that has too few up where their logs end, as a lookup without a leader does. If four or more lack a batch that the term
has acknowledged, and none has it, other terms are held back as they are for nine such copies. So a wait without a limit still needs evidence. In a grid of up to 17 nodes,
every supernode has four disks up by the time that any has nine.

To fence those few disks would have changed the course of every restart, and a longer wait would have delayed each.

**Without a cure.** In a larger grid, some supernode can have nine disks up while each that has written has under four. That looks just like a power cut after which up to
three disks are old, which the grid must get over. The way out in the manual, three nodes at a time, stays for that.

**Test.** `r5_no_supernode_goes_on_with_old_copies_that_are_started_slowly`. **Cost.** One small call for each slot that comes up in an outage.
