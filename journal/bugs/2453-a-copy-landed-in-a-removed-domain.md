# 2453. A copy landed in a removed domain

**Who found it.** An independent test of `sync`, on real processes.

**How it showed.** `domain rm` and `gc --erase` succeeded while an administrators' sync was copying. The copy then
appeared in a domain without a name. So did an administrator's `put --domain`.

**The cause.** A removal stops writers by revoking the domain's tokens. An administrator has none of those.

**The fix.** Just before a gateway sends an administrator's new root to its leader, it asks whether the domain still has
a name. `domain rm` sweeps once more after it has given the name up. A list of removed domains in the map would spare
the question, but `NameDomain` would have to undo it, in a second place.

**What is left.** A request that is held up between its gateway and its leader for all of that last sweep still lands,
as one of a token that is being revoked does.

**The cost.** One question to the supernode of the names for each such root. Tenants' tokens and the default domain pay
nothing.

**The test.** `no_administrators_backup_or_copy_lands_in_a_domain_that_is_removed_meanwhile`.
