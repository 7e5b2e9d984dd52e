# 3308. A lost list held up a change of parity

**Who found it.** An independent test of the cures for lost lists, on real processes.

**How it showed.** After a supernode with a lost list had split, `domain set --parity 4` never ended, also for another tenant. The status named no obstacle.

**Cause.** Conversion left every inherited container to the split. But a split leaves those that have lost a block.

**Fix.** Conversion takes such a container as it does one of the supernode's own: it rewrites the readable blocks, and the files stay for the lost one.

**Test.** `r20_a_change_of_parity_ends_in_a_container_that_a_split_has_left_for_its_lost_list`.
