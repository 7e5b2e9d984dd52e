# 5211. Three ways round the rules on order and mounts

**Found by** a test of two sites on real processes, by a model that had written neither [5200](../5200-the-order-of-two-grids-versions.md) nor
[5206](../5206-guards-that-need-no-memory.md).

| How it showed | The cause | The fix |
|---|---|---|
| After a failover without the mount, or under a new series with weekday keys, `--replace` deleted the only version with the mount. | It was compared with the last backup, and deleted all of its key's. | It is also compared with each of those that the last does not answer for. That is one more listing. |
| Under a new series, a bind mount without its disk displaced the whole version. | The hash had only the mount points. | It also has where each mount begins, unless that is at its file system's top. |
| With a policy and wrong clocks, a sync never copied the newest backup. | It merged both grids' versions by date to foresee the policy. | A version that only the target has counts only if it is known to be newer. |

**Tests.** `a_new_series_neither_replaces_a_version_with_its_mount_nor_takes_a_folder_beneath_for_that` in `grid/numbered_keys.rs`, and
`a_sync_leaves_no_version_out_for_its_date_alone` in `grid/s3/unordered.rs`.
