# A failover dropped a peer that only the coordinator missed

*2027-01-05*

**How it showed.** In an attack on the fix of [425](425-coordinator-that-misses-three-nodes-stops-all-backups.md). No coordinator
reached some nodes, which all others did. Backups stopped for good, with 12 nodes up, if

- the link to the stand-in broke between 1 and 2 s after the link to the peer, and it was found down during the fencing;
- another peer failed; or
- the leader lost its link to one peer.

**Cause.** That fix only kept a working term from ending. Once a term did end, the successor named no mount for an owner that
the coordinator missed, and could not write. And a term was taken to be working although its leader was known to miss a peer.

**Fix.** An owner that most witnesses hear has the last pick of the spare nodes, and otherwise keeps its mount. It gets the map
by gossip. It does not lead. If it has restarted unseen, it refuses to join, and the term after that names no mount for it.

P1 to P4 still hold. Any mount that a term names may have ended by the time of the term, and a mount joins only a term that
names it (R8). The disk counts for no fence and no margin while the coordinator does not hear it.

**Tests.** `tools/sim/tests/terms/broken_links.rs`. It also has the scenario that the rule of seed 488 lacked:
`a_working_term_is_not_ended_for_a_stand_in_…`. That rule delays a failover by a second at most, since a node that has been
silent for one second is found down after two.

**Cost.** None in a grid whose links work.

## Attacked

One term that ended before its first survey was taken for a refusal by the unseen peer. The next term left its mount out, and
so did all later ones: two restarts of other peers within 100 ms stopped backups until the link was mended. So it was when another
peer had restarted unseen, and broke each term at once (seeds 170 and 250). Now the leader reports who has refused to join, and only
that counts. It is a new condition in its report, which no healthy grid sends. Tests: `…_when_a_term_ends_as_soon_as_it_has_begun`
and `…_when_another_restarts_unseen`.

By reading, a stale mount is harmless: it cannot join, a batch needs all 12, and its return makes the slot unproven. A split with
such a peer is like one just before a crash.
