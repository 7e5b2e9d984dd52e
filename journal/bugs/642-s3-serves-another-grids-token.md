# S3 served another grid's token

*2027-01-05*

**How it showed.** A token that one grid had made could read and delete at the S3 endpoint of a second grid of the same
authority, and was told there that its objects did not exist. Its own grid's revocation did not stop it.

**Cause.** The endpoint signs tokens of its own for each caller, from the caller's grant, and left out the grid that the
token names ([360](360-second-grid-answers-for-the-first.md)).

**Fix.** Those tokens name the same grid, so the gateways refuse them. An endpoint that knows its own grid says so at once,
with a 503, since a retry may reach another endpoint.

**Test.** `an_endpoint_serves_no_token_of_another_grid` in `gridvault/tests/grid/s3.rs`.

**Cost.** None.
