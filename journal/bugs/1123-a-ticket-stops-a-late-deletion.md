# 1123. A ticket stops a deletion that outlasts the start of versioning

This ends what [794](794-delete-ignores-new-versioning.md) left open.

**The problem.** An S3 deletion or overwrite reads its bucket's settings, and then frees a version in another supernode. If it
stalled in between, it freed the version after `PutBucketVersioning` had been acknowledged. 794 tried a claim in the bucket's
record, and undid that: a claim is a write, which a full grid and a spent quota refuse, and deleting is the way out of both.

**The cure.** The request first takes a *ticket* from its key's leader, then reads the settings, and carries the ticket.
`PutBucketVersioning` writes the settings, and then has every leader void its ticket. A request that read the old settings
took its ticket before they were written, and so before it was voided.

| Choice | Taken | The other way, and why not |
|---|---|---|
| What a ticket is | A random number in memory, drawn when first asked for | A term and a counter: two things to compare, where no successor knows the number anyway |
| How it is got | A call of its own | With the lookup: peers answer lookups too, and have no ticket. It would save one round trip |
| Whose it is | A domain's | The grid's: any tenant could fail the others' deletions. A bucket's: a leader's memory would have no bound |
| A void ticket | Gives the request a condition that never holds | A refusal: a retry of a request that has taken effect must get its first answer (R2) |
| Where it is judged | As the batch is formed | Only on arrival: the request may then wait in the queue past the voiding |

Voiding waits for the last batch that honoured a ticket, and then confirms the term, since a deposed leader's word says nothing of
its successor's tickets. P1 to P4 are untouched: a ticket can only turn a request into one whose condition fails, before it is
logged. It is not in the log, so no stored format changes.

**Cost.** One more call to a leader for each S3 request that frees a version; it asks no disk. `PutBucketVersioning` needs every
leader, and makes the domain's deletions in flight start over once, as a failover does. A `write` token can do that to its own domain at
will. A request that starts over is a refusal, which on a full grid waits as other refusals do. None of this was measured.

**Tests.** `tools/sim/tests/terms/tickets.rs`, and `a_request_that_was_about_to_free_a_version_frees_none_once_versioning_is_enabled`
in `crates/gridvault/tests/grid/s3/overtaken.rs`.
