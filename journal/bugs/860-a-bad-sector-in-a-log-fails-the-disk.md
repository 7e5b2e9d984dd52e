# 860. A bad sector in a log failed the whole disk

**How it showed.** A tester found it, on real processes. The first page of a log failed its reads, on ext4. `verify` exited 0
and left the disk failed, so a grid of 12 took no backups. If the errors passed, the disk stayed failed until its node
restarted. If they lasted, it failed again at each mount. No data was lost.

**Cause.** The scrub dropped the log by writing a new header over its start. The kernel must read a page to change a part of
it, so that write failed, and any failed write failed the disk. The cause was old, but since
[781](781-scrub-reads-the-page-cache.md) a scrub always ran into it. The promises, the saved map, the generation and the identity are
overwritten in the same way. The simulator's bad sectors took any write.

**Fix.** When a write or a cut fails, the volume looks for a bad sector at its edges.

- If the write begins to replace the whole file, a draft takes the file's place. That gives up only what the commit had given
  up already. Cutting every such file to nothing first was rejected: it adds work to a healthy disk, and a crash could leave
  an empty promise or identity.
- Any other change still fails the disk, since the rest of the page may be among the last copies. But the node now mounts
  the disk again once the file can be read.

**Tests.** `tools/sim/tests/terms/unreadable_pages.rs`, with the new fault `ReadsBeforeWriting`. The ordinary random runs lack
that fault, since they would have met what was left. The theme `bad-pages` has it, with errors that pass, and finds the disk that stays
failed in 4 of its first 12 seeds.

**Cost.** None while writes succeed. No format changes.

**Left.** An append or a cut inside a bad page that never passed still failed the disk for good, until
[882](882-a-bad-sector-at-the-end-of-a-file-fails-the-disk.md).
