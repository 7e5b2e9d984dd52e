# 5306. A restore's result was not the version

**How it showed.** A test of the Linux client on real processes.

| What | Cause | Fix |
|---|---|---|
| After a stopped run, the top stayed root's, with 0700 | It got its owner only after all folders were made, and the next run kept it | A folder that the next run would keep is finished under another name, and then renamed |
| A file that had grown on a share's server was kept | The kernel's cached size was believed | The server is asked |
| A version with a `.gridvault-*.partial` could not be restored | That file was taken for the draft | No draft has a name of the version's |
| A restore of one path cut a right file's hard link | Only the chosen names were counted | All the version's are. That reads the whole catalog, if a chosen file has links in the target |
| `get --in-place` exited 1 for an outage | The error was turned into text | Its cause is kept, so it exits 75 |
| `diff` omitted what neither backup could read | It walked only the entries | The lists of missing paths are merged in |

**Tests.** `grid/rolling_back/{reach,disks}.rs`, and `diff_lists_what_neither_backup_could_read` in `grid/help_desk.rs`.
