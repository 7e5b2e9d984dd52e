# 2161. A resumed backup hid that it was all new

**Who found it.** Independent tests of access control and of the operator's tools.

**How it showed.** All of a source changed, as under ransomware. The slow backup was stopped, the next run finished it,
and the job was not flagged.

**The cause.** The share that is new counted only the last run's bytes.

**The fix.** An unfinished root states its own share, and the run that goes on from it adds that. To count only what
that run takes over would be exact, but it takes blocks from four sources. So a source that changes in between counts as
newer than it is, which can only raise a flag.

**The test.** `what_an_interrupted_run_has_sent_counts_as_new`.
