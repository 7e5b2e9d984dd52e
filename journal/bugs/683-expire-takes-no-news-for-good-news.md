# 683. `expire` took no news of a loss for good news

**How it showed.** Found by a tester, on real processes. A block of the newest version had rotted on four disks, and `verify`
and `status` said so. `expire --keep-last 1` still deleted the older version, which was whole: at any time while no
coordinator ran, and otherwise for a few seconds after the `verify`.

**Cause.** The fix of [663](663-expire-keeps-a-broken-version-for-a-whole-one.md) read the kept versions only while the map
suspected a loss. Only a coordinator sets that, and only after a survey.

**Fix.** `expire` asks for a hit on the top block of each version that it keeps. The grid gives one only on fresh word from
every leader and disk (R10). A version that gets none is read in full.

**Test.** `failed_backups::a_loss_that_no_coordinator_has_heard_of_costs_no_whole_version`.

**Cost.** One query for each kept version of a series in which something expires, and a hit on a pointer block calls every disk
(not measured). `--dry-run` with a token that cannot write, or on a grid that cannot, reads those versions. A loss that no read or
scrub has come upon yet is still not known.
