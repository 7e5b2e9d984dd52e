# 5308. Holes cost time and room

**How it showed.** A test of the client on other file systems, on real processes.

| What | Cause | Fix |
|---|---|---|
| After a user's `truncate -s 1E`, root's rollback gave up with nothing restored | The cache was searched over the old file's whole length, at 0.3 s a TiB, with no sign of progress | Only where the version has data, and each step counts |
| A thin disk of 106 MiB took 390 on XFS | The length was set last, and XFS keeps what it has reserved beyond the end | On native file systems it is set first |
| `diff` took 35 s for 4 KiB in a file of 1.2 TB | It compared the zeros | Holes that both files have are cut out |

**Tests.** `grid/rolling_back/sparse.rs`.
