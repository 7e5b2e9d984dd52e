# revoked-tokens-hold-all-connections

*2027-01-05*

**How it showed.** Eight revoked tokens held all 16,384 connections of an endpoint.

**Cause.** A connection counted as authenticated once a signature fitted, and a revoked token's always does.

**Fix.** `revocation.rs` asks a gateway about each token that is in use, every 2 s. A request gets its connection, its
memory and its body only once the token is accepted, and 4 s after a refusal the token's connections are closed,
whatever they are doing. A connection belongs to the token of its last request, and is closed after any request that is
not accepted.

If no gateway gives a first answer within 5 s, the request goes on, and waits for the grid as any other does. A later
refusal still ends it. Refusing it at once would have turned a frozen gateway into failed requests.

**Test.** The class `Connections` in `crates/gridvault/tests/s3/limits.py`.

**Cost.** One `Hello` for a token's first request, and one every 2 s while it has connections. A request with an XML
body saves a lookup. A request that is malformed or not supported costs its client the connection. Not measured.
