# 2504. Looks at lost blocks cost a drive its slots

Ends [2010](../2010-failed-reads-make-a-disk-seem-slow.md), which a random run had found.

**Cause.** The bad sectors of lost blocks stay. Each look had 12 owners ask for them, and each request failed three or four times at the device. Commits waited
behind that, so the disk was replaced, and the new term began with another look. Both earlier attempts changed the meter, but the commits really were slow.

**Fix.** Once a job has been late while a read failed, reads of a container's proven bad sectors fail without the device. One task tries those sectors in turn,
and pauses for 20 times as long as each try took. The first that can be read ends the sparing, so errors that pass are still noticed. Logs are not spared, since
their errors decide what is given up.

To retry on demand, with a ration, lost: each look asks in the same order, so the first sectors would have used it up.

**Test.** `looks_at_lost_blocks_in_sectors_that_are_slow_to_fail_let_the_grid_come_to_rest`, the former expected failure. It now also lets the errors pass.

**Cost.** On such a drive, a sector that has recovered is read again only after the next try: 6 s later if a failure takes 0.3 s, and later still if others stay bad.

**A fault of the fix.** In the random run of seed 101, quick read errors on many disks had passed, and 4 s later a restore was still told that a whole backup was lost. Any late job had begun the
sparing. Now only a try that is itself slow to fail does.

That leaves the same gap on drives that really are slow to fail. Taking the sparing out closes it, and was tried. It gave all seeds other runs, in which two overload tests missed their targets and a
scenario of four failed disks failed. Those were not traced, so the sparing stays for now. To spare only the looks of repair, and never a client's read, has not been tried.
