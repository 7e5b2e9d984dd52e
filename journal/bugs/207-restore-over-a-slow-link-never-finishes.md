# restore-over-a-slow-link-never-finishes

*2027-01-05*

Also seen as slow-link-restore-never-ends.

**How it showed.** Over a steady link of 1.5 Mbit/s, `get` moved 54 MiB for 32 and gave up after five minutes with "the
gateway has not answered". Eight restores that shared 10 Mbit/s all failed, and so did `put` at 1 Mbit/s.

**Cause.** Every timer measured a call's length: the client's attempt (60 s) and `--timeout`, the gateway's 300 s for a
call and its 20 s for a ping, and the S3 endpoint's two minutes for a MiB. A restore had 24 MiB in flight, which all ended
together, and 1.4 s of silence threw it all away.

**Fix.** A call is timed by its silence.

- The transport counts the bytes that move while others are queued behind them (`grpc/congestion.rs`). A late pulse shows
  a queue towards the client. The pulse also says how much the gateway has received, which shows a queue the other way.
  While that count grows, the session's timers stand still. If a call fails a second time, its time counts after all, so
  a full grid behind a slow link still times out.
- Calls are sized to take about 4 s, starting at 256 KiB (`client/pacing.rs`). Only the link makes them smaller.
- Behind a link that was seen to be slow, a silent gateway gets the time of 64 KiB, or four times the last gap, up to
  30 s. While no connection can be opened, each try gets longer, up to 8 s a step.
- The gateway ends a request that has stopped arriving for 30 s, and the kernel a reply that is not taken for as long.
  The S3 endpoint asks for 4 KiB in two minutes. What a slow caller holds stays charged to its token.

**Tests.** `client/tests/backups/slow_links.rs`, `gridvault/tests/grid/slow_links.rs`, three in `grpc/tests/remote.rs`,
those of `grpc/intake.rs`, `grpc/socket.rs` and `s3/http/incoming.rs`, and the simulator's theme of slow links.

**Measured** on one machine, with a token bucket in each direction. The figure is all that the link carried in the
data's direction, headers and TCP's retransmissions included, over the data.

| Link | Clients | Backup | Restore |
|---|--:|--:|--:|
| 256 kbit/s | 1 | 1.03 | 1.02 |
| 256 kbit/s, 0.6 MiB each | 8 | 1.11 to 1.12 | 1.17 to 1.35 |
| 256 kbit/s, 1.4 MiB each | 8 | 1.12 to 1.13 | 1.16 to 1.18 |
| 10 Mbit/s | 8 | | 1.03 |
| 2 Mbit/s, down for 2.5 s after every 4 | 1 | 1.09 | 1.12 |

Eight clients lose a few calls in their first minute, before each has seen how slow the link is, which weighs on small
backups. Their acknowledgements and heartbeats add 0.09 to 0.14 in the other direction. Through S3, it is the client's
link to the endpoint that was tried. An endpoint that is itself far from the grid may outlast its clients' own timeouts.

**Cost.** A client's first transfer of over 256 KiB in each direction takes one or two more round trips, and so may the
first after a broken connection; not measured. A frozen gateway was left after 2 s at 10 Mbit/s and after 6 s at
256 kbit/s, with the time for what it had already sent. That may take 30 s on a link that is far slower or has gaps.
A frozen client whose socket is not full keeps its connection for ten minutes, not
30 s, and with it any reply that waits for its HTTP/2 window.
`PulseReply` has a new field. With an older gateway, uploads are timed as before.

## Attacked

- **A revoked token kept the S3 endpoint's memory.** An XML body may now trickle for a day and a half, and the grid was
  asked about its token only at the start. So revoking a token that held three quarters of the memory freed none. Now the
  endpoint asks every 10 s while it waits for a body, which costs a lookup. The test is
  `test_a_revocation_ends_the_requests_whose_bodies_are_awaited`.
- **The endpoint took its own wait for the client's silence.** If a handler waited two minutes for the grid, and the body
  came in small frames, the request failed with `RequestTimeout`. The test is in `s3/http/incoming.rs`.
- **The theme's check** excused any timeout once the grid had refused one write. Now the timeout must name that refusal.

Read and not changed: a gRPC request that has stopped keeps its memory while other bytes arrive on its connection, but
a revocation closes that. A write that is told `Stalled` does not time out while others keep its connection congested.
