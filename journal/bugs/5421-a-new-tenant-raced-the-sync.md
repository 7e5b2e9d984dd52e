# 5421. A new tenant raced the sync

**How it showed.** Found in records of clients under load. `token create --standby` for a new tenant now and then exited
1 beside a `sync --follow`, and revoked its token.

**Cause.** Both made the domain at the standby, each with a number of its own, and the loser did not look again. One
failure also dropped the other creations under way.

**Fix.** The loser lists the domains, and pairs anew.

**Test.** `whoever_comes_second_takes_the_domain_that_the_first_has_made_at_the_standby`.
