# Failover when only an unreachable leader has the last batch

*2027-01-04*

## The problem

A leader that is cut off from its peers, but not from the coordinator, writes its next batch to its own disk and to no
other. Its log is then the longest, so the term ended there, and no peer could adopt that end. In the simulator (seed 7,
`a_term_ends_though_its_longest_log_is_on_a_leader_that_no_peer_can_reach`) the coordinator needed seven attempts and
15 s, with no writes or lookups meanwhile. Rot in such a batch would have the same effect.

## The options

- Fall back to a shorter log once adopting has failed. Not built: the failure alone takes 2 s of the 3 that a stall may
  last.
- Never ask a leader that is being deposed. Not built: it may be needed as the ninth disk.
- Leave a last batch out when 9 of the answers lack it. Chosen; the same story now changes leader at the first attempt.

## Why the promises hold

R5 lets any 9 answers choose the end. Leaving the batch out gives the end that those 9 would have given had the other
answers been lost, and the model of ending a term has all such runs already. As a further precaution it is done only if
a disk that has stayed mounted is exactly one batch short, which shows that the batch was never acknowledged.
