# 173. Dead owners made no repair urgent

**How it showed.** On 13 nodes, one peer died and got a stand-in, and then two more died. Every block had 9 fragments,
and the stand-in stayed empty for ten minutes.

**Cause.** With no spare node the term goes on, and the leader counted the two dead owners' last inventories.

**Fix.** That of [171](171-backup-deduplicates-against-dead-nodes.md): a silent owner's files count for nothing.

**Test.** `r13_a_stand_in_is_filled_at_once_when_two_more_peers_die`, in `tools/sim/tests/terms/evidence.rs`.

**Cost.** Owners that are silent only briefly can start a repair that would have waited. Speed: not measured.
