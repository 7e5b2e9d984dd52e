# 2157. Pairing by identity mixed tenants in new ways

**Who found it.** An independent test of the cures of 2152 to 2155, on real processes.

**How it showed.** A sync back from a domain with two tenants' copies poured both into one tenant's own domain. After a
rollback, a new tenant got a lost domain's number, and with it that domain's backups: under `--follow`, with a `copy`
token, or if `sync` itself made the domain.

**The cause.** A partner of another name was given all the source's salts. And the check for a version in common ran
only once, for administrators, and only if there were copies.

**The fix.** Only a partner of the same name is given salts unasked. A new domain draws its number at random, so no
identity comes twice. To run the check always was the wrong guess: seeded runs on real grids also mixed two tenants of
one name, which it cannot tell from a domain that has lost all its versions. It stays for numbers that 0.2.0 has reused.

**The cost.** A new tenant's index entries take 2 or 3 bytes more.

**The tests.** `a_sync_back_from_a_domain_of_another_name_returns_only_what_was_copied_to_it` and
`a_tenant_who_comes_after_a_rollback_gets_none_of_a_lost_ones_copies`.
