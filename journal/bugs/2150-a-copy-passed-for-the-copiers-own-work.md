# 2150. A copy passed for the copier's own work

**Who found it.** Independent tests of the operator's tools and of the client.

**How it showed.** An `append` token backed up a set-uid program of root's, which an administrator's `restore` refused.
After a `sync` with administrators' tokens, the same restore at the second grid made the program. Also, `recover.py ls`
dated a copy by its arrival, so one that was copied late seemed the newest.

**The cause.** A copy's `token` and its log record's time are those of the sync. Both places took them for the writer's.

**The fix.** `restore` asks `Root::is_written_by`, which no copy satisfies, and the tool takes the origin's date. To
carry the first grid's token along was rejected: its number means nothing in the second. The other comparisons with
`root.token` concern unfinished roots, which are never copies, or a copier's right to lock its copies.

**The test.** `the_token_that_has_copied_a_set_id_program_is_not_its_writer`, and a copy's date in
`scripts/check/python-example`.
