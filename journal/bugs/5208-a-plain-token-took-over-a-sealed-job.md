# 5208. A plain token took over a sealed job, and a neighbour was refused

**Found by** a review of the known limits, and by a test of two sites. Both showed on real processes.

**How it showed.** A job that sealed `db/night-2` was moved to a token that stored plain logs, and `db/night-3` was stored as plain text.
9d180e52 had refused that. The reverse: a new client under `web2-` was refused for the secret of one under `web1-`, and at the standby for any.

**The causes.** A token with a plain backup was asked nothing more. A prefix was cut to its folders, and a sync without a prefix marked the domain.

**The fix.** A sealed version leaves a step under its key's shape ([5206](../5206-guards-that-need-no-memory.md)). A mark keeps a prefix that
ends within a name, and a sealed copy leaves a step under its first folder, which only tokens see that may read its key.

**Tests.** `a_token_that_stores_plain_text_does_not_take_a_sealed_job_over_and_goes_on_with_its_own` and
`a_neighbours_secret_refuses_no_new_client_at_either_site` in `grid/numbered_keys.rs`. The test of a new token in `grid/volumes.rs` does without
`--series` again.
