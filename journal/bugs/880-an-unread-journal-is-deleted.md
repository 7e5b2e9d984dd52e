# 880. A disk deleted a journal that it could not read, and that was still needed

**How it showed.** A review of the code found what [783](783-journals-unreadable-at-a-mount.md) had left, and the simulator
confirmed it. In each of four cases an acknowledged block kept 8 fragments after the read errors had passed:

- A forgotten disk's slot got a new owner, which counted among the nine.
- Three disks could read neither their identities nor their journals, and gave up both by the looser rule for identities.
- Four disks lost power one after another, and each gave up a term's last batch, which no slot needs to count as caught up.
- Three disks gave up their journals by the rule, and a fourth died before the repair.

**Cause.** The rule had to foresee that no fragment in the journal would be needed. The last case shows that no rule can.

**Fix.** The rule now only says when a disk may go on without its journal, which is a rollback of logs that nine others have.
A segment that ends in bad sectors is renamed to `journal/unread-N`. Each mount copies the fragments that it can read there into
their containers. The node tries the file every 15 s, and mounts the disk again once it reads. The file is deleted only when the
status is healthy and rules out any loss. A last direct write in bad sectors is no longer cut off: it stays, like any other
fragments in them. And a disk that reads its identity after all is not rolled back by the rule for identities.

**Tests.** `tools/sim/tests/terms/unread_journals.rs`. The random runs set segments aside too, but never need one again: that
takes a fourth failure.

**Cost.** None without bad sectors in a journal. With them, up to two segments for each such crash keep their space until the whole
grid is healthy, and the node asks for the status every 15 s. Errors that pass before then cost one more mount, and so a term.
Older nodes ignore the file, so the format's number stays. An older `recover.py` stops at its name.

**Attacked.** A tester, on real processes, let the errors pass but for the last page of each segment. The node waited for all the
rest of the file to read, so the blocks before that page stayed "lost" until a restart. Now one more frame is enough. The test is
`r11_the_fragments_before_a_sector_that_stays_bad…`.

**Left.** Where a container's bad sector was in the way, all the rest of that file must read, or the node be restarted. `inspect` and `recover.py` do not look into such a file, so a node must mount the disk first. Fragments that lie behind a
sector that never reads again are not taken back (the expected failure is `tools/sim/tests/known_issues/fragments_behind_a_bad_sector.rs`).
A node without an identity that has a saved map asks the holders in that,
however old it is; a new id destroys no fragment.
