# 5201. A date ordered two grids' versions

**Found by** a test of failover on real processes, with the standby's clocks two hours behind.

**How it showed.** After syncs both ways, both sites gave the older backup with exit 0, and `expire --keep-last 1` deleted the newer one. A
commit that a frozen leader read late did the same with right clocks. Where `get` did refuse to choose, `ls`, `verify`, `--last-known` and
S3's listings named the older version.

**The cause.** `as_copy` compared dates, and each reader had to look for the doubt by itself.

**The fix** is in [5200](../5200-the-order-of-two-grids-versions.md).

**Tests.** `grid/s3/unordered.rs`, and the model in `protocol/state/roots/two_sites.rs`. The first used to need a third version as the sign
of the doubt, and to assert that it could not be removed. No version is a sign any more, and its old story now has a known order.
