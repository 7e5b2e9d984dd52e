# 1156. A revoked token read at a node that was cut off, and a thief could empty its own log

Both came from reading docs/security.md, which admitted them.

## Reading after a revocation

**The problem.** Only the gateway checked a token on the way to a block. A node that had missed the map with the revocation
served data for as long as it missed it, to a thief who had noted the addresses beforehand.

**The cure.** A client's request for fragments carries its token's serial number, and each disk's node checks that against
its own map. Reading then takes nine peers that have not heard. The refusal is retryable and marks no slot as bad, so the
uninformed gateway neither reports a loss nor shuns the disks. It costs up to six bytes and one lookup in a set for each request.
`a_revoked_token_reads_no_data_at_a_node_that_has_not_heard_of_it` tries an ordinary node and the leader.

**What lost.** A check at the leader alone fails if the leader is the node that is cut off, and reads need no leader. A gateway
that stops serving when it has heard no coordinator for a while would break P1, which has restores go on without one. For
that same reason no design removes the rest: nine peers that are cut off together cannot tell a revocation from a dead coordinator.

## Flushing the audit log

**The problem.** A full log drops the oldest events of the token that takes up most. So some 50,000 harmless commands removed
all trace of what a stolen token had done before them, and the log looked whole.

**No bounded log can keep everything.** It must drop or refuse. Refusing would let a flood stop deletions, which is how a full
grid is freed, and ordinary S3 traffic would reach the bound too.

**The cure is that the loss shows.** Each supernode keeps one event, `Dropped`, that is never dropped itself. It counts the lost
events, and bears the time and the token of the latest. It is an ordinary entry at a reserved place, so no stored type changes
but for a variant at the end. A count for each token would say more, but would itself be flushed by making many tokens, or
else grow without a bound. `log` of 0.1.0 cannot decode the new event, so administrators upgrade with the grid.
