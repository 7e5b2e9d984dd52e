# A stolen administrator held off its own revocation

*2027-01-05*

**How it showed.** A thief opened 800 admin commands at each gateway, and never finished their bodies. Every other listing
and command was told to try again, and so was `token revoke --authority`, for as long as the thief sent a few KB/s.

**Cause.** An administrator may use all of a gateway's capacity, and the authority had to share it.

**Fix.** The authority has limits of its own, for memory, errors and connections. The listener leaves room for it: tokens
together get 16,384 connections, and beyond that are told to try again.

**Tests.** `a_stolen_administrator_can_neither_hold_off_its_revocation...` in `gridvault/tests/grid/siege.rs`, and
`an_administrator_leaves_the_authority_its_connections_and_errors` in `grpc/admission.rs`.

**Cost.** The authority, as which S3 endpoints do their own work, could take as much memory again as all tokens.
