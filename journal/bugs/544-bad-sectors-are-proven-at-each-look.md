# Bad sectors were proven anew at each look

**How it showed.** Once supernodes with lost blocks could move ([543](543-lost-blocks-stop-rebalancing.md)), seed 673 did not
come to rest. Three disks were found slow again and again, and lost the slots that had just been moved to them.

**Cause.** Each new term looks at the lost blocks, and has all 12 owners try to decode them. A disk proved the same sector
bad for each of those reads, with 16 more reads of its device.

**Fix.** A mount remembers the sectors that it has proven bad, until their file changes. It still tries each read.

**Test.** `the_bad_sectors_of_a_lost_block_are_not_proven_anew…`, in `tools/sim/tests/terms/bad_sectors.rs`.

**Cost.** A few KiB of memory at most for each file that has had a read error.
