# 2505. Read errors excused a slow disk for ever

**Left open by** [2265](2265-a-very-slow-disk-passed-for-well-for-two-minutes.md).

**Cause.** Each failed read excuses slow reads for two minutes, so that repair can mend the sector. A disk that kept failing some was never judged.

**Fix.** No error excuses test reads that have all been slow for ten minutes. Reads that are [spared](2504-sparing-a-drive-its-bad-sectors.md) renew no excuse either. To drop the excuse
lost, for the reason in [1083](1083-a-disk-that-is-slow-to-read.md).

**Test.** `errors_do_not_excuse_slow_reads_for_ever`. **Cost.** None.
