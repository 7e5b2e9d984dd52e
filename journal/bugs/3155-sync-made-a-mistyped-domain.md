# 3155. `sync` made a mistyped domain

**Found by** an independent test of the clients, which saw an administrator's mistyped `--domain` accepted in silence. Of the commands with that option, `token create` says that it
has made the domain, and the others refuse, but for `sync` from a tenant's token to an administrator's. That made the domain at the target, and tied the tenant's copies to it.

**Cause.** A missing partner was made under whichever name was given.

**Fix.** It is made only under the source's own name.

**Test.** `a_mistyped_domain_is_not_made_at_the_target`.
