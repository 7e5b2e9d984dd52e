# 2306. A full quota blocked the way out

**Who found it.** Independent tests of the S3 endpoint, of the operator's tools and of the known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| S3's `DeleteObject` was refused. | A delete marker needs the empty block. | That block passes, and so do markers and buckets' settings at the limit on roots. |
| After an abandonment, healing exited 77. | A block passed only if an index named it, and that index was gone. | While backups lack such blocks, the abandoned supernode's addresses pass. |
| One backup that was too large blocked its domain for a day. | Its blocks die only with the epochs. | When a domain becomes full, or a full one deletes, six epochs pass without waiting for their time. |

Options for the last:

| Option | Verdict |
|---|---|
| Count only what versions need | Not known before a round, and it would let a tenant fill the grid with garbage. |
| Run `gc` | Its compaction may copy much of the grid, at a tenant's wish. |
| Hasten the epochs alone, at most once in an epoch's usual time | Chosen. The API has always told clients to count epochs, never time, and running backups postpone them as ever. |

The wish is kept in the coordinator's memory. If that fails over just then, the garbage takes its usual day.

**Tests.** `no_rule_keeps_s3_from_hiding_a_key_or_changing_a_bucket`,
`r22_a_full_quota_keeps_no_version_from_being_healed` and
`garbage_that_fills_a_quota_is_collected_soon_but_not_again_and_again`.

**Cost.** At worst seven rounds in four hours, in place of one. After an abandonment, a hostile client can exceed its
quota within that supernode, until the broken versions are healed or removed.
