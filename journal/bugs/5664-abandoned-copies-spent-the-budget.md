# 5664. Copies that had been given up spent the budget

**Who found it.** A [reading of every queue in a node](../5663-every-queue-of-a-node.md), and then a scenario.

**How it showed.** A node on a small budget was asked for more fragments than that allows in 20 s. Long after those requests had timed out, new ones still got no answer.

**Cause.** A request runs to its end at its receiver. `CopyFragments` waited for the budget without a limit, then spent it and read the disk, for a caller that had left after 20 s.
The caller's retry competed with it, and such requests could fill the node's 128 places for copies.

**Fix.** The receiver drops the request after the same 20 s.

**Test.** `r13_copies_that_their_callers_have_given_up_take_no_budget`.
