# cut-off-gateway-lets-receipts-expire

*2027-01-05*

**How it showed.** Three nodes were cut off from the grid, but not from clients. Idle backups at those gateways failed
with "the receipts have expired", though 13 gateways worked.

**Cause.** `postpone` succeeded with the epoch of a stale map, and no coordinator heard of it.

**Fix.** A gateway that hears no coordinator says so. The client then postpones at three other gateways, and moves on
only if one of them accepts. If none does, probably no coordinator is active: the backup keeps its connection, learns the
epoch from `hello`, renews as usual, and looks again every fourth second. Failing over on every refusal would have had
all backups go round the gateways for as long as the coordinators were down.

**Test.** `sim/tests/postponing.rs`.

**Cost.** While no coordinator is active, each open backup makes three short connections every 4 s; not measured. A gRPC
caller that does not set `span` is answered as before.
