# 5790. The page was calm in an outage, and wrong in small ways

**Who found it.** A look at the page in a browser, on real processes.

**How it showed.**

| With | The page said | Since |
|---|---|---|
| 11 of 13 nodes up, so that every backup failed | A green "No backup is overdue" | Only a full grid counted as refusing backups |
| 8 of 17 nodes up | A greyed "Healthy", and a 503 from each node | It asked for the status that a node refuses if it may be cut off, so that a command tries another |
| 130 MiB to move | 34 to 50 MiB throughout, as did `status` | Planned moves were left out |
| All of a job's versions deleted | "Done, 8 MiB" | A job's record outlives its versions |
| A dead node, and no coordinator | Only that some figures were missing | The first view shows one line of advice, and that line came first |
| Jobs that were only piped | That they were all new or far smaller | The tile's text was older than that flag |

**Fix.** The headline is red while writes wait and repair has an obstacle. A failover has none, and so stays calm. The page gets the node's own
view, which says when it cannot tell. What is left adds the planned moves: in one growth that sum fell from 57 to 15 MB, while the old figure
stayed between 8 and 15. The advice to start nodes and a coordinator comes first, and two lines are shown.

Each row that an administrator is shown costs one listing of its key, to see whether a version is left. Jobs whose keys vary or that have a
standby are not looked up. The counts and `overdue` still take such a job for done.

**Test.** `the_page_turns_red_once_too_few_nodes_are_up…` in `crates/gridvault/tests/grid/monitoring.rs`, and the last three of
`crates/monitor/tests/port/browser.rs`. All use a real browser.
