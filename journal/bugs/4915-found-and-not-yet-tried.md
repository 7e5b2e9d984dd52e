# 4915. Bugs that were found, and not yet tried

The rot that a restart forgot and the two erasures have been cured since: see [5811](5811-a-restart-forgot-rot.md) and [5810](5810-an-erasure-passed-over-a-running-backup.md).

Tests on real processes found each of these, and each has its script in `tools/known-issues`. No cure has been built.
Those of PostgreSQL, of the morning check and of `--finish` have since been cured: see [5780](../5780-the-hook-reads-the-records.md), and bugs 5787 to 5789.

| Script | Cause | A cure to try |
|---|---|---|
| `restart-forgets-rot-that-verify-has-found` | `has_rot` lives only in memory, and after a mount an unchecked file outside the sample counts. The disk's note of distrust needs room, which a full file system lacks. | A durable mark through the journal, so that the overflow takes it |
| `damaged-segment-passes-for-the-end` | The hook checks only a segment's header | Check the records' checksums, or stop if sound segments follow |
| `clone-and-standby-splice-two-logs` | The standby is asked only for what the first site lacks | Ask both, and compare |
| `replica-that-lags-inside-a-segment` | Forks are compared by whole segments | Compare by position |
| `moment-follows-the-deposed-primary`, `postgresql-12-opens-before-the-moment` | The hook does not know the recovery's target. The page now has the user name the timeline, and asks for 13, which cures neither. | Let the hook choose the timeline of the moment |
| `erase-passes-over-…`, both | Only versions, and disks that the map gives to their nodes, are looked at | Count renewed receipts, and report every mounted disk |
| `restics-lock-passes-for-a-backup` | Each S3 object counts as a backup | Count none that its own token has deleted again |
| `stopped-backup-hides-ransomware` | A stopped run under 64 MiB leaves no record | Call new what the last complete version lacks |
| `full-quota-stops-a-heal-of-deltas` | A heal is a whole put, so each delta's leaf is new | Write only the lost leaves first |
| `leader-that-loses-large-packets…` | A write that never arrives begins no batch, so nothing is found stuck | Have gateways report such a leader |
| `finish-misses-an-old-endpoint…` | Endpoints are known only in memory | Raise no level before the coordinator has listened for 10 s |
| `node-that-missed-the-upgrade…` | The client tries no other gateway for a command that one does not know | Try the others |
| `node-with-a-copy-and-its-original…` | A second disk with one id is fatal | Start on the one that works |
