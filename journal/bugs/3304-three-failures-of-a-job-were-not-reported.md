# 3304. Three failures of a job were not reported

**Who found it.** An independent test of the clients, on real processes. In each case `overdue` went on saying `done`.

| The job | Cause | Now |
|---|---|---|
| Has a Latin-1 comment, or is UTF-16 | The file was refused before its key was looked for | UTF-16 runs. Other text is refused and reported, since a garbled path would be another path. |
| Has a slip in another line than `run` | The key was looked for only in a file that parsed | The parser goes on after errors |
| Names a wrong `--domain` | It failed before there was a client to report with | It reports in its token's domain |

An administrator's token does not tell whose job it is, so such a job with a wrong domain only becomes overdue.

**Test.** `a_job_is_reported_whatever_else_is_wrong_with_its_file_or_its_domain`.
