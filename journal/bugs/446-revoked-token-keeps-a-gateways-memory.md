# A revoked token kept a gateway's memory

*2027-01-05*

**How it showed.** The thief of [445](445-stolen-administrator-holds-off-its-revocation.md) began each connection with a
`watch` token. Once the administrator was revoked, its calls went on filling every gateway, and nobody could list a backup.

**Cause.** A connection was closed only when its first token was revoked. A call is checked again only once its body has
come, and a reply that is not taken stays charged.

**Fix.** A call of any other token watches for that token's revocation until its reply has been written, and then closes the
connection.

**Test.** `a_stolen_administrator_can_neither_hold_off_its_revocation...` in `gridvault/tests/grid/siege.rs`.

**Cost.** Only for a proxy that shares a connection among tokens: a task for each call, and its other calls must be tried
again when a token is revoked in the middle of one. Speed: not measured.
