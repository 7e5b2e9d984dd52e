# 3206. The margin left out a last batch behind one dead node

**Left open by** [2660](2660-the-margin-left-out-a-batch-behind-four-slots.md). A leader of twelve nodes died after a write, and three disks were rolled back to before it. The block could
not be read, and the status said that two more nodes might fail.

**Cause.** The status could not tell this from an interrupted write and a power cut, so it doubted the margin only if three holders were silent.

**Fix.** The leader reports whether the slots that have an undecided batch, and those with a silent holder, are enough to read it. If so, and four slots are behind, the margin is 0.
To ask only for the four slots lost again: it takes a true margin from a batch that reached five disks.

**Test.** `r6_there_is_no_margin_while_dead_and_rolled_back_disks_hide_a_last_batch`.

**What is left,** going by the code. With spare nodes, a term that can write judges such a batch never acknowledged, and the margin then leaves it out. So it does if four disks that answer lack it.

**Cost.** One field in a leader's report.
