# 3106. Failing back by the guide failed

**Who found it.** An independent test of the guide, on real processes.

**How it showed.** To "repeat all four steps with the grids swapped" reused the tokens' names, and emptied their files. If the
first site had removed the domain, `token create` made a new one of that name, and the next step named no way out.

**The cause.** No test ran that sentence.

**The fix.** The guide gives the administrators' sync, which pairs domains by identity, and a test runs it. The refusal says
what to do. So does the line on a series' last copy: `--again` alone copied nothing, since that copy still held the place.

**The test.** `by_the_guides_step_a_first_grid_gets_back_the_domain_that_it_has_lost`.
