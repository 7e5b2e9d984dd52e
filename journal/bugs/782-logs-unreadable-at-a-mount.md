# 782. Logs that only seemed to have bad sectors were given up

**How it showed.** A review of the code found it, after [780](780-read-errors-on-btrfs-destroy-fragments.md), and the
simulator confirmed it. All nodes started while their devices failed the reads of the logs, and of nothing else. When the
errors had passed, every backup was gone. One restart was enough if the running nodes had the same errors. And with no
coordinator, a lookup said that the backup did not exist.

**Cause.** A log ended at its first bad sector, and the disk gave that end to the coordinator as a fact. R5 allows for a few
disks that are behind, but these errors can strike all. So the term ended early, and joining the next cut the files. A fenced
disk also cut off a last batch in a bad sector, and with each new attempt to end the term, the one before it.

**Fix.** A log knows that its file goes on unread, and the file stays as it is.

- The disk says so when it is fenced, and reads the log again in the background. The term then ends only once 7 disks have
  read theirs to the end. Four would outnumber the disks that are rolled back, but not the five that may have dropped their
  logs under the rule of [580](580-read-errors-make-all-disks-drop-their-logs.md).
- A last batch in a bad sector is left out of the index only, and the log is then such a log.
- Such a log is replaced by a draft, once that is whole. The source may fail half way.
- The disk does not testify for a lookup without a leader.

Giving no answer to the fence would need no new field, but one bad sector would then use up one of the three failures.

**Tests.** `tools/sim/tests/terms/unreadable_logs.rs`, and the last step of the theme `read-errors`.

**Cost.** `LogEnd` has one more field. If bad sectors that never pass lie in more than five of a supernode's logs, or in more
than two while three peers are down, it takes no writes until an operator steps in
([recovery.md](../../docs/recovery.md#a-file-that-cannot-be-read)). The disk copies the whole log, and needs room for it beside the old.
Restores of that supernode wait too.

**Attacked.** A tester, on real processes, found that only a fence had the log read again, so without a coordinator restores stayed
down after the errors had passed. A lookup that the disk refuses now does so too. Test: `r7_logs_are_read_again_without_a_coordinator`.
