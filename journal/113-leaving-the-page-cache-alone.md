# Leaving the page cache alone

*2027-01-05*

A backup read its files through the page cache, and so pushed out a production server's working set.

| Option | What is wrong with it |
|---|---|
| `fadvise(DONTNEED)` after each read | It also drops what was cached before. |
| `O_DIRECT` | It reads cached data from the disk again, and has no read-ahead. |
| `mincore` just before each read | The last read's read-ahead then looks like the server's own. |
| **`RWF_DONTCACHE`** | It needs Linux 6.14, and leaves what is read ahead in vain. |
| **`mincore` 96 MiB or more ahead, `fadvise` behind** | It maps each file, and is told nothing of another user's. |

The first three were dropped on paper. We began with `RWF_DONTCACHE` for every file without holes (2faec6f). Under load
the test then found up to 4 MiB of an 80 MiB file left in the cache, in 6 runs of 15. Three threads read a large file,
so we take it that one's read-ahead brings back what another has already read and dropped. Now `mincore` is the rule.
`RWF_DONTCACHE` serves for files of up to 2 MiB, and where `mincore` finds nothing absent, which may mean that it may
not tell. The figures below are from before that change.

Through the command line, on ext4 under Linux 7.3, beside a build from just before the change. These are medians of 21
cached and 13 cold runs, taken in turn, with a load average over 100 on 32 cores, so a few percent mean nothing.

| Input | Cached: CPU s before | after | Cold: seconds before | after |
|---|--:|--:|--:|--:|
| `put` of 512 MiB, by `RWF_DONTCACHE` | 0.245 | 0.258 | 0.28 | 0.30 |
| The same, by `mincore` | 0.240 | 0.237 | 0.27 | 0.29 |
| `backup` of 20,000 files of 3 KB | 0.306 | 0.315 | 0.74 | 0.74 |

An earlier series gave 0.220 and 0.215 for the first cached pair. Cold reads of the large file were 6 to 12% slower in
both series, on a disk that gives 1.8 GB/s, with the same bytes read from it. That is probably the freeing of the pages,
which the old program left to whoever needed the memory next.

Without `RWF_DONTCACHE`, each file costs about 6 µs more, which is 45% for a backup of cached files of 3 KB (on tmpfs).
That is 6 s for a million files, and only files that have changed are read, so we added no third method for small ones.

The test first skipped itself without our noticing, because the build folder lay in memory. It now uses `/var/tmp`.
After the change to `mincore`, 42 runs left nothing. In one, a single cached page went missing, on a machine whose
kernel often reclaims and migrates pages. We drop only what it calls absent, so the test now lets four pages go missing.
