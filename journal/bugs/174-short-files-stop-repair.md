# 174. Short files stopped all repair of their container

**How it showed.** Four disks came back a few seconds old. Even after the one broken backup had been collected, the
status called every block of its container lost. None was repaired or scrubbed again, so later failures really lost
them.

**Cause.** A file counted only at the container's full length, which never falls.

**Fix.** When fewer than 9 working disks have the full length, the survey looks at where the container's blocks end.
Those within the ninth longest file are offered, repaired and scrubbed. Repair stops at that offset, so it leaves no
hole and needs no record, and works in a read-only term too. Once no undamaged block with data lies beyond, it fills all
of the file.

**Tests.** `r6_short_files_raise_no_alarm_…` and `r6_the_blocks_before_the_end_of_short_files_…`, in
`tools/sim/tests/terms/evidence.rs`.

**Cost.** While blocks are out of reach, each survey of that supernode reads its whole index, on another thread, and
keeps 4 bytes for each block concerned. Surveys then pause for a second per million blocks. Speed: not measured.
