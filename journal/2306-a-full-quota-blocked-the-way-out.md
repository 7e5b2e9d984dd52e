# 2306. A full quota blocked the way out

**Who found it.** Independent tests of the S3 endpoint, of the operator's tools and of the known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| S3's `DeleteObject` was refused. | A delete marker needs the empty block. | That block passes, and so do markers and buckets' settings at the limit on roots. |
| After an abandonment, healing exited 77. | A block passed only if an index named it, and that index was gone. | While backups lack such blocks, the abandoned supernode's addresses pass. |
| One backup that was too large blocked its domain for a day. | Its blocks die only with the epochs. | **Open.** An administrator can run `gc`. |

Options for the last:

| Option | Verdict |
|---|---|
| Count only what versions need | Not known before a round, and it would let a tenant fill the grid with garbage. |
| Run `gc` | Its compaction may copy much of the grid, at a tenant's wish. |
| Hasten the epochs alone, at most once in an epoch's usual time | Built (6923884d), and undone. It freed the domain within 45 s. But a test of the fix showed that any tenant could then fail another's paused backup, and its running restore of a version that had just been replaced. I had thought that postponing covers those. |
| The same, with epochs of 15 minutes | Such a restore would have an hour, where it has most of a day. |
| Epochs for each domain | The real cure. It changes receipts, rounds and the index, and was not tried. |

**Tests.** `no_rule_keeps_s3_from_hiding_a_key_or_changing_a_bucket`,
`r22_a_full_quota_keeps_no_version_from_being_healed` and
the expected failure `garbage_that_fills_a_quota_does_not_block_its_domain_for_long`.

**Cost.** After an abandonment, a hostile client can exceed its
quota within that supernode, until the broken versions are healed or removed.
