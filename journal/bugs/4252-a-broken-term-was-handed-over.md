# 4252. A broken term was handed over, and its leader blamed

**Found by** `a_scrub_reads_the_full_disks_that_have_stand_ins`, once the level's byte in the map had changed its schedule. It
failed with 1 of 24 seeds.

**How it showed.** A disk refused a batch for lack of room, which broke the term. That disk's report reached the coordinator before
the leader's, so the term was handed over. Writes stood still for 6.3 s. Then the healthy leader was found slow, and sidelined.

**Cause.** A sequencer that has stopped writes no closing batch, and a node reported nothing of a term that was being handed over.

**Fix.** A node's report lists such terms, and the coordinator rescues them at once. A rescue is safe at any time (R5). The
leader cannot simply close: some peers may have the batch that failed.

**Test.** That scenario, by its schedule alone. None forces the order of the two reports.
