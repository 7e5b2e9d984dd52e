# 5110. A domain without a name could not be chosen

**Who found it.** A test of the operator's tools on real processes, which abandoned the supernode that keeps the tokens.

**How it showed.** Two tenants had a key of one name. Every command refused it as ambiguous, and `--domain` took only names, which were lost.

**The fix.** An administrator's `--domain` takes the `#N` that `ls` prints, if that domain has a version. `domain set` and `domain rm` still need a name.

**The test** is `an_administrator_can_choose_a_domain_by_the_number_that_shows_if_it_has_no_name`.
