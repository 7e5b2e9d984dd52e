# 890. An idle leader heard late of a failed read

**How it showed.** Found by a tester, on real processes, who attacked [830](830-grid-vouches-for-what-a-read-found-lost.md). A read
failed on a lost block, at a gateway that could not reach the leader. For up to 30 s `put` still relied on that block, and `expire`
took its version for whole, and so could delete the only one that was.

**Cause.** Such a gateway tells the peers, and the leader learnt of their quarantine only from its next inventory.

**Fix.** Each attestation names the node's quarantines. No hit is given without the attestations of nine owners, taken after the
query came in, so four owners that were told are enough. The leader takes those quarantines over before it answers for a leaf, or
accepts a duplicate. A gateway vouches for no pointer block if an owner names one. `expire` asks for just those hits, and has not changed.

A quarantine that the leader has just lifted is not taken over, or under load the answers in flight would bring each one back. The
owner that names it does not count then, so a query may have to be retried.

**Tests.** In `tools/sim/tests/terms/quarantine.rs`: `r10_an_idle_leader_that_was_not_told…`, which include the former expected failure,
`r10_no_version_is_vouched_for…` and `r10_an_owner_that_has_yet_to_hear…`.

**Cost.** A field at the end of the attestation, which is left out while it is empty. So a sound grid's messages are the same as before, and
the protocol's version stays: older programs ignore the field.

**Left.** A gateway that can tell neither the leader nor four owners, within half a second, has cut itself off from nearly all
the supernode. What it could not read is then found by the next read or scrub, like any rot that nobody has met. Until then a new backup
can rely on it. The expected failure is `tools/sim/tests/known_issues/failed_read_that_no_peer_hears_of.rs`.
