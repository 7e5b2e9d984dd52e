# 820. With under 12 nodes up, a loss by rot was never counted

What [664](664-verify-waits-for-ever-on-rot.md) left open.

**How it showed.** A tester, on real processes, let one disk of 12 rot, and gave up three others. `verify --timeout 10s`
had not ended after 100 s, `status` said `degraded` with no lost block, and the node read the rotten file six times a
second. And when a bad copy of a drive had taken the original's place, the original was never used when it came back, so a
backup stayed unreadable with nine good fragments on nodes that were up.

**Cause.** A repair gave up, without naming any block, if the owners that were silent might have had the fragments. A dead
owner with no stand-in stays silent for good. Nor could the leader have recorded the loss, which takes 12 peers. And only a
leader that knows of a loss asks for strays (R20).

The scenario for this showed a sibling. Such a term goes on, but cannot close its open container, and only closed containers
are checked. So rot in the newest data was neither counted nor mended, even where it could have been.

**Fix.**

- A fill names the owners that the leader does not hear either, and the repair reports what it cannot get without them.
- The leader counts those blocks as lost (`reconciler/undecodable.rs`). It tries again every 20 s, or at once when a previous
  owner turns up, and records the loss only when all 12 answer.
- If the open container is to be checked and an owner is down, the coordinator ends the term, which closes the container.
- `verify` does not wait for a scrub that needs a node which has been given up.

**Tests.** `r6_a_loss_that_cannot_be_recorded…`, `r6_rot_in_the_open_container…` and `r20_the_original_of_a_bad_copy…` in
`tools/sim/tests/terms/lost_blocks.rs`, and `verifying::such_rot_is_not_waited_for_once_that_node_is_given_up`. The random runs'
theme of a lasting loss now ends with such rot, and checks the status.

**Cost.** A fill and a survey each have one more field, in version 9 of the peer protocol. A supernode that cannot write
may have one more failover. The count is only in the leader's memory, so after a failover it is 0 until the repair or the
scrub has come to that file again. Speed: not measured.
