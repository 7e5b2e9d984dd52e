# Hanging up ended the charge of a root request or a command

*2027-01-05*

**How it showed.** A client that sent `WriteRoot` or `Execute` and hung up could have any number of them at work, since its
charge was returned while the leader went on.

**Cause.** These two calls were dropped with their clients, so that they would not take effect much later.

**Fix.** They run to their end, charged. A root request whose client has gone finishes the attempt that is under way, and
begins no other.

**Test.** `a_root_request_or_a_command_stays_charged...` in `grpc/tests/remote.rs`.

**Cost.** An admin command whose client has gone is carried through, for as long as the gateway would have tried it.

## Attacked

That no further attempt begins had no test. It now has `a_root_request_whose_client_has_hung_up...` in
`sim/tests/hostile.rs`, and `a_root_request_learns_that_its_client_has_hung_up` in `grpc/tests/remote.rs`.
