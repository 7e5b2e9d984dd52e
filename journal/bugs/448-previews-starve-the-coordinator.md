# Previews starved the coordinator

*2027-01-05*

**How it showed.** A stolen administrator asked for previews of 1,000 more nodes, and hung up. Gateways found no active
coordinator, and revoking the token took 30 s.

**Cause.** Every preview was queued for the coordinator's cores, without limit, and computed even if nobody waited for it.

**Fix.** One is computed at a time. Another is told to try again.

**Test.** `previews_do_not_queue_at_the_coordinator` in `gridvault/tests/grid/siege.rs`.

**Cost.** None known.
