# 2203. Conversion to 8+4 filled the grid

**Who found it.** An independent test of the core, on real processes.

**How it showed.** On a grid that was 80% full, `domain set --parity 4` went on until no backup was taken.

**Cause.** Conversion left 5% of the file system free, which is less than the disk's reserve, and took no notice of its `capacity`.

**Fix.** It pauses while an owner is *nearly full*, the measure by which compaction hurries for backups. Each owner checks that again when it is sent
its share, since many leaders convert at once. One survey is followed by no more conversions than rewrites, whose copies stay until the next.

A rescue now stops at the same mark, where it stopped at 15% ([1901](1901-rescuing-what-four-disks-leave-of-a-stripe.md)). That room was meant for healing, but
a healing backup must store those very blocks again.

**Test.** `r13_a_conversion_pauses_while_there_is_still_room_for_backups`.

**Cost.** A well-filled grid converts less before it needs more nodes.
