# idle-connections-keep-buffers

*2027-01-05*

**How it showed.** A `watch` token's 4,096 idle connections could hold over 1 GiB
([346](346-half-sent-frames-take-memory.md)). A sibling was far worse: one connection that had sent 200,000 frames of one
byte kept 37 MiB for as long as it stayed open.

**Cause.** `h2` reads all that a socket has before it hands any of it on. Each frame and each stream takes a slot in a table
that never shrinks, and flow control counts neither. Also, up to 1 MiB of replies waited in TLS, charged to nobody.

**Fix.** The server reads 32 frames at a time, and goes on only when its calls have taken them (`grpc/backlog.rs`). TLS keeps
128 KiB. What a connection can still keep is bounded by their number: a token gets 1,024, and an administrator 4,096.

| KiB that a connection keeps after | Before | Now |
|---|---|---|
| A greeting | 30 | 34 |
| 200,000 small frames | 37,683 | 204 |
| 250 calls that are refused | 187 | 51 |
| Those, 250 open calls, a full table of headers, and headers that never end | 467 | 331 |

The budget for small frames in `h2` would not do: it counts only those under 256 bytes, and closes the connection.

**Tests.** `connections_that_have_sent_many_small_frames...` and `all_the_idle_connections...` in
`gridvault/tests/grid/siege.rs`. The second replaces the expected failure, with the same 600 MiB. That script took 4,096
connections for granted; the test opens as many as it is given. The fuzz target `http2` checks the reader against a model,
and found nothing in 789,406 inputs.

**Cost.** More than 1,024 clients with one token must spread over gateways, as they do when they are refused. A write wakes
its connection once more for each 512 KiB, and a restore takes more system calls at the gateway; not measured.

## Attacked

No stall was found: a backup and a restore finish at 256 kbit/s. With a token's 1,024 connections to a gateway taken, 30
backups went to other gateways. Another 30 that knew only that one waited, and all finished once three places were free.
