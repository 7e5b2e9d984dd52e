# 2155. Domains were paired by their names

**Who found it.** An independent test of the operator's tools.

**How it showed.** A new tenant got a former one's domain name. `sync` merged both at the second site, where each read
the other's backups. A removed domain's copies stayed in a mirror unmentioned. A domain whose name was lost could not be
synced back. And nothing was copied while the supernode with the names was down.

**The cause.** `sync` went through the source's names, and gave the target's domain of each name any salt that it
lacked.

**The fix.** A salt is a domain's identity, and tells its grid and its number. The target's salts thus list the source's
domains too, so those without a name are still synced. A name only chooses among domains that have neither backups nor
copies. `NameDomain` gives a lost number its name again. To move the salt to a new number was rejected: the index has
one domain for each block, and the old number's blocks may still be there.

A grid that is rolled back gives a number, and so a salt, to a second tenant. Pairing by salt alone would have opened
that leak, which names had kept shut. So two domains with different names must also have a version in common, if there
are any copies.

**The cost.** While the names are down, a run waits 20 s for them.

**The tests.** Those of `paired_domains.rs`, and `a_name_counts_only_where_no_identity_speaks`.
