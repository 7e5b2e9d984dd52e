# 2010. Failed reads make a disk seem slow

On ebca2b14 with one constant of the client changed, seed 673 did not come to rest within 300 s while blocks were lost. It lost nothing more.

Commits queue behind failing reads of the lost blocks' bad sectors, and `Store::run_timed` does not count those as work. So the disk is judged slow,
loses its slots, gets them back after its probation, and is judged slow again.

Counting failed reads made that seed pass, but only brought the verdicts down from 35 to 7. Three attempts at a scenario did not reproduce the
fault. The change was left out, and the bug is open.

**Later.** `known_issues/slow_bad_sectors.rs` reproduces it: with sectors that take 0.3 s to fail, about 11 terms end in each 200 s. A second attempt left out of the
meter each commit that followed a failed read. About 10 terms still ended, so that was left out too. To excuse slow commits for two minutes after any read error
would keep dying drives, and not to read known bad sectors again would miss errors that pass. Neither was tried.
