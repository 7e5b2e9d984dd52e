# 177. Repair refilled one container in a loop

**How it showed.** Seed 70014378. A power cut left an unconfirmed block, and later a fragment of the same container had
to be mended. Repair then filled that container 9,980 times in 300 s. The grid stayed `degraded`, and a drain never
ended.

**Cause.** A fill leaves zeros where a damaged block cannot be decoded. The next fill tried that block again, took the
other owners' zeros for rot, and reported them. So two sets of slots had each other filled in turn.

**Fix.** A repair reports bad fragments only of blocks that it could decode, since only those can be mended. Of any
other block its own answer tells the leader. That also covers the rotten fragments of a lost block. A client's read
still reports all that it finds, which costs one fill and starts no loop.

**Test.** `r13_the_repair_of_a_container_with_a_block_that_cannot_be_decoded_ends`, in
`tools/sim/tests/terms/evidence.rs`.

**Cost.** None known; speed not measured. A container with damaged blocks is still read whole every 20 s.
