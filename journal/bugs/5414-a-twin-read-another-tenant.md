# 5414. A twin read another tenant at the standby

**How it showed.** Found by a test of two sites on real processes. One domain of the second site held two tenants'
copies, and `token create --standby` put one tenant's twin there. The `default` domains of two grids were joined like
that unasked.

**Cause.** The twin took whatever domain held the copies.

**Fix.** A twin is refused if its domain has a salt that the client's own domain lacks. A domain with twins takes new
salts only from one with which it shares a salt, as a rebuilt first site does. The commands check that, and not the
grid, so two administrators who do both at one moment can still join them.

**Test.** `no_twin_shares_its_domain_with_the_copies_of_another_tenant`.
