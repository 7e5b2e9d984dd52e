# 2120. A child of a split never took over its side files

**Found by** the simulator's random runs with bad pages: in four of twelve seeds, a drain never ended.

**Cause.** There, a link of a file with bad sectors fails every other time. A child of a split must link all the side files that it
inherits within one fill, so with many it hardly ever succeeded. Each failed fill left its links behind, 17 MB on one disk. A real
hard link reads no data, so it fails far less often. Which change made the runs reach this was not established: it may be that a
child no longer rewrites an inherited container that has lost blocks.

**Fix.** Each link is tried eight times. The links are made as drafts, and become side files only once all exist.

**Test.** `r20_all_comes_back_that_bad_pages_had_only_hidden`.
