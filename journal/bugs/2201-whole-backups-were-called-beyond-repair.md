# 2201. Whole 8+4 backups were called beyond repair

**Who found it.** An independent test of the core, on real processes.

**How it showed.** After four losses beside 9+3 data, `verify` named 17 to 19 of 20 whole 8+4 backups as broken, for as long as repair ran. Retention
took the same word for a reason to delete one.

**Cause.** A short container had one reach, the least of both parities, and its leader called every block beyond that lost.

**Fix.** Each parity has its own reach, and the commit check asks the disks that hold each. To answer "in doubt" would have been a smaller change. But
backups would then have sent all those blocks again, and `verify` could have judged nothing for hours.

A striped block that is waiting for its rescue still counts as lost, and `verify` says that it can still be read. It has one copy, and the count of lost
blocks falls as it is moved, which the guide has the operator wait for. Calling it "in doubt" was tried, and made `verify` unable to name it.

**Test.** `r10_blocks_with_four_parities_are_vouched_for_while_their_repair_waits`.

**Cost.** None while no container is short.
