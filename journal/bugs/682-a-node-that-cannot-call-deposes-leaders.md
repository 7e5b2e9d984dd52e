# 682. A node that could not call deposed one leader after another

**How it showed.** Found by the test suite. In the test of [603](603-nodes-that-cannot-call-stall-writes-again.md), seed 2,
eleven terms ended for nothing. Only the leaders changed.

**Cause.** A node that could be called and could call nobody was a good peer. As a gateway it missed each leader that it
called, and a broken link counts in both directions. So each such leader seemed not to reach that peer, and was replaced by
one that the node had not yet called.

**Fix.** A node that misses all those whom it pings is asked to ping three more. If it misses those too while the witnesses
hear it, its links are broken only outwards. A leader that misses it says so itself.

**Test.** `nodes_that_cannot_call_get_no_slots_back_that_they_could_not_catch_up_with`, unchanged. It passed with 24 further
seeds too.

**Cost.** Twelve pings a second from a node that has missed all others for 0.7 s.
