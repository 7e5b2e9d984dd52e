# 1760. Hedged reads of stripes fed on themselves

**How it showed.** In the outside check at c8cf75b0, with seed 1644, 105 of 200 restores on narrow links had not finished after 300 s. All data had just been striped. Sixty restores
on links of 30 Mbit/s then took 38 s unstriped and 148 s striped, with no node down. The nodes sent 2.2 and 7.7 times the bytes.

**Cause.** A holder that was only queued counted as late. Its pieces were decoded, which moves nine times their bytes, and later reads avoided it from the start. That lengthened every queue.

**Cure.** A piece waits for its own holder until the read has stood still for 2 s, and only such a holder is avoided for pieces. The first try did that always, and failed the scenario in
which a lone read gets round three hung disks in a second. So a gateway still hedges at once unless, in the last 30 s, a late read of pieces has been making progress.

**Cost.** A restore of striped data can wait 2 s for a disk that hangs, where it waited 0.1 s. No scenario of the simulator shows the storm; only the outside check does.
