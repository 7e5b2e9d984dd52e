# reads-of-pointer-blocks-exhaust-a-leader

*2027-01-05*

**How it showed.** A `read` token asked for a pointer block of 1,024 children, 512 times in each call, and hung up after
10 ms. The block's leader grew by 1.2 GiB in 2 s.

**Cause.** A leader listed all the children, 20 MB for a call that was charged 8 MiB. And hanging up ended the charge at
the gateway, but not the leader's work. So did an error from another leader.

**Fix.** A reply to `Locate` or `Find` ends early once it has 256 children for each block that was asked for, and the
gateway asks again for the rest. A read waits for all its leaders. A read, listing, lookup, query, renewal, derivation or
status that has been admitted runs to its end, and stays charged, even if its client hangs up. Such a read fetches nothing
more. With the same attack through all 13 gateways, the leader grew by 68 MiB.

**Tests.** `a_read_of_wide_pointer_blocks...` in `sim/tests/hostile.rs`, and `a_read_stays_charged_until_it_ends...` in
`grpc/tests/remote.rs`.

**Cost.** The peer protocol is version 8. A stream's pointer blocks have at most 192 children, so only other trees take
more round trips. An abandoned call keeps its token's memory for as long as it would have taken.

**Left.** The charge is at each gateway. A leader has no limit of its own, so it may hold the sum of them.
Journal [647](647-a-leader-has-no-limit-on-reads.md) has mended that.
