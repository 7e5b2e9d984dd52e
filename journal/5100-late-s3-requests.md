# 5100. Late S3 requests

**The problem.** Tests of the control plane, on real processes, froze an endpoint or cut it off. The client timed out, repeated its request
elsewhere, and wrote the object anew. The old DELETE or PUT then acted on the new object. S3 has no request ids, so nothing ties a retry to
its first attempt. A request can wait in three places: in a socket before the endpoint reads it, in the endpoint, and between the endpoint's last
check and the leader.

| Option | Why it lost, or what it costs |
|---|---|
| Refuse if the key changed after the signed date | A client's clock may be 15 minutes off. A slow one could overwrite nothing recent, and a fast one would not be protected. |
| Learn each token's skew | Machines share tokens, and TCP's backoff gives two late requests the same lag. |
| Refuse every request that is over 2 s old | No large upload would ever succeed, and nothing on a slow grid. |
| Compare and swap always | A lookup for each versioned write, and one winner a batch on a busy key. A key that is absent again, or a hold that is on again, passes. |
| The socket's time of last data | The first read opens the window, and new data comes at once. |
| **A prompt request bears a ticket that lapses. A late one shows that its key is unchanged, and swaps.** | One more call to the leader for each change, answered from memory, unless it had a ticket already. A late one takes three or four more. |

The endpoint keeps two pulses. After a gap in its own running, requests count as sent when that began, for 2 s. After a gap in its contact with
the grid, they count as sent at their signed dates, for as long again as the gap. So only then does a slow client clock cost a retry.

A test of the first fix cut off the client instead, whose kernel resent a DELETE seconds after the retry: 20 of 20 objects were lost. Its hang-up comes a round
trip later, which is too late over a long link. So a signed date now counts on any connection, less that connection's usual lag, and back to its last answer at most.
A wrong client clock thus costs one retry at worst.

A wrong first guess was to compare a version's date with the earlier of the grid's two times. After an unconfirmed outage, that would have refused
every large overwrite of yesterday's object. A date counts only if it lies within the request's own age, by either time.

Whether a ticket lapses is its top bit, so no message has changed. An old leader would take such a ticket for void, and each refusal costs its token
room. So endpoints set the bit only at level 13.

**What remains.**
- A wait before or inside a proxy is not seen, if the request then gets a new or busy connection. Nor is a presigned request's wait on its way.
- A client that gives up within 2 s, or within 5 s where there is no swap, is not covered. A leader's clock that is up to 10 s slow adds to that.
- A late request that stalls a second time is protected only by its swap.

**Tests.** `crates/gridvault/tests/grid/s3/late.rs`, and those of `vigil.rs`. Two tests in `overtaken.rs` now repeat a request that gets this 503.
