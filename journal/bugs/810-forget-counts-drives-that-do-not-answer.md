# 810. Idle drives that hung, were full or were emptied stayed in the margin

**How it showed.** Found by a tester, on real processes. Three drives of an idle grid of 12 hung, or died while their file
systems were full, or had their files deleted. Minutes later `status` said that 3 nodes might fail. A fourth node was stopped,
and `node forget` said that 11 fragments were left, where there were 8. Wiping that node would have lost every backup.

**Cause.** `node forget` went by reports, and so by the idle probe of [712](712-idle-dead-drives-stay-in-the-margin.md). That
had three holes. Nobody timed it. It tried no write on a full disk. And it read deleted files through their open descriptors.
Besides, the margin counted a disk even when it was known to hang.

**Fix.** `node forget` no longer rests on the probe. The coordinator has every disk attest, as writers do, after the command
has arrived. A disk that answers no read within 2 s does not count, and a refusal names its node. For `status`:

- The journal's housekeeping counts as a waiting commit once it has taken 5 s. A disk that has been stalled for 30 s leaves
  the margin and is shown as failed, until it answers.
- A full disk that answers no read writes its overflow again, which takes no space.
- A deleted file answers no check, and a disk whose identity file is gone has failed.

**Tests.** `r20_a_node_is_forgotten_only_on_the_word…` and `r8_idle_drives_…` in `tools/sim/tests/disks.rs`, and
`nothing_passes_for_durable…` in `crates/os/tests/disk.rs`. The tester's cases pass on ext4, and the full one on XFS too.

**Cost.** `node forget` reads once from every disk, and takes 2 s if one hangs. It may refuse because disks are merely very
busy, and then says to try again. No message or format changes.

**Attacked.** A tester, on real processes, froze four file systems. The first fix had `status` call the grid unavailable, though
every restore worked. A stall says nothing of reads, so it now costs only margin: `four_stalled_disks_leave_no_margin…`.

**Left.** `node forget` does not give up a stalled disk of a node that is up, though `status` shows it as failed. `status` can be wrong for a minute, or for 95 s after a hang, and counts a drive that takes writes and answers no
reads until its fragments are read. Files that are deleted while the identity stays are found by a scrub, like rot.
