# 2160. Stopped jobs were forgotten

**Who found it.** Independent tests of the operator's tools, and of the known issues.

**How it showed.** One of a server's two backups stopped, and `overdue --problems` exited 0. Either it had last run
under 0.1.0, or its supernode had been abandoned, or the server had since stored 500 logs that are kept `--together`.

**The cause.** Only new roots made jobs. An abandoned supernode began without any. And a token's table dropped the part
used least lately, which is just the one that has stopped, while joined keys each took a part.

**The fix.**

- A chain's next term recalls the jobs of older versions, once. To do it in `token set` would scan all roots for each
  token.
- The map carries the schedules and jobs of the longest log into the new chain, as it does the tokens. It has room for
  256 KiB of them, so in a large fleet some are still lost, which `abandon` says.
- Keys are joined before their part is stored. What still does not fit becomes one job that can be overdue.

A version that its writer distrusts now counts as a failed run too, as an incomplete one does.

**The cost.** After `--together` is taken off a prefix, its joint job becomes overdue until it is dismissed.

**The tests.** `joined_keys_push_out_no_job_and_versions_from_before_the_record_make_jobs` and
`a_job_and_its_schedule_outlast_the_abandonment_of_their_supernode`.
