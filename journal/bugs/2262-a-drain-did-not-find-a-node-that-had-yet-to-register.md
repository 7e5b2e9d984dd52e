# 2262. A drain did not find a node that had yet to register

**Found by** the simulator: seed 43093512, at 8b3531ea, was told "there is no node named node16".

**Cause.** The registry was lost twice, and the rebuilt map lacked a node that had only just joined. Such a node joins again by registering. The drain reached the
new coordinator 0.6 s after it had become active, and was refused before the node's registration came.

**Fix.** A command that names an unknown node waits 1.5 s before it is refused, as a `node forget` does for the probes. That outlasts one lost registration.
With only this change the seed is the same run up to the refusal, and passes.

**Test.** `a_new_coordinator_does_not_deny_a_node_that_has_yet_to_register`. **Cost.** A mistyped name is refused 1.5 s later.
