# error-replies-exhaust-memory

*2027-01-05*

**How it showed.** A token that sent malformed admin commands and read no answer made a node grow by 1.5 GiB in 8 s.

**Cause.** The error quoted the request, nine times as long, and its call's charge ended before it had been sent.

**Fix.** An error's text is cut to 8 KiB, where it becomes a status. Every error is charged to its token until it has been
written to the socket, also one that refuses a call for lack of room. Callers without a token share one such allowance.
When 16 MiB of a token's errors are unsent, a connection that needs another is closed.

**Tests.** `errors_that_are_never_read_take_little_memory` in `gridvault/tests/grid/siege.rs`,
`an_error_that_quotes_a_long_request_is_cut_short` in `grpc/tests/remote.rs`, and the test in `grpc/server.rs`.

**Cost.** None known.
