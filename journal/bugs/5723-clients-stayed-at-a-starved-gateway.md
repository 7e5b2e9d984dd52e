# 5723. Clients stayed at a starved gateway

**Who found it.** A trace of the slowest backups of the simulated night, once [5721](5721-a-starved-nodes-terms-ended-in-turns.md) was mended.

**How it showed.** The five slowest commits took 6.1 to 6.9 s. All were at a starved gateway, up to 8 s after the grid had called it slow.

**The cause.** A client asked whether its gateway was slow only beside a call that had waited a second, and stopped asking when that call ended. A starved gateway
answers most calls in 0.5 to 1.1 s, and a backup's end is six or more calls in a row.

**The fix.** A client also asks after two replies in a row that took 0.15 s. A busy grid is late with writes, but not with queries. The question is a task of its own, so it outlasts the call.

**Cost.** A client whose every call takes 0.15 s sends two greetings now and then, at pauses that grow to 8 s.

**The test** is `a_backup_leaves_a_starved_gateway_that_answers_each_call_within_a_second`.
