# 3490. A source's failure never passes for its end

**The problem.** Users of other backup tools report that SMB mounts fail a listing with `ENOENT`, at its start or in its
middle, and that FUSE mounts end a file before its size. With those failures made on FUSE, `backup` stored 30 of 3,000 files,
an empty folder, and 150,000 of 300,000 bytes. Each time it exited 0, and `--replace` deleted the good version. No SMB server was tried.

## What swallowed an error

Each call on the way from a source to the stream was read for what it does with a failure.

| Call | What it did | Now |
|---|---|---|
| rustix's `Dir` | Took `ENOENT` for the end, as POSIX allows for a deleted directory | `RawDir` passes it on |
| `open` or `read` with `ENOENT` | Counted as "gone", and left the rest to later scans. Those let go of what seems newer than the backup, as a file does whose server's clock is ahead | Tried again while the path is there, four times in all; then a loss |
| `read` that gives 0 early | Counted only if the size or the times had changed. The second reading covered only what the first had got | Read anew; a loss if it is short again and the file is at rest |
| `read` beyond the stated size | Any error meant "no more" | A loss |
| `SEEK_DATA` with `ENXIO` | Meant zeros up to the stated size. A server that has half of the file says the same | On a share, the last byte must be readable |
| `listxattr` with `ENOENT` | Meant "no attributes" | A gap |
| `stat` that fails | The thing counted as a file, so `*` with `!*/` left a directory out in silence | A loss |
| `statx` that refreshes a share's cache, `fadvise` that drops it | Ignored, so a cached size or page could pass for the server's | A loss |
| `put` of a short file | Passed if `st_blocks` was 0, as on many FUSE mounts, or if the file could not seek | Refused |

Nothing was found in pipes, devices, symbolic links or NBD. libnbd fails a reply that lacks data, and a reply about extents
that leaves out a context was already an error. An attribute that is listed and then gives `ENODATA` still counts as removed.

## Options

- **Which files may have less than their size.** Those in `/sys` claim 4,096 bytes. `put` knew them by their having no blocks,
  which is also true of every file on a FUSE mount that counts none. Adding "and at most 4,096 bytes" would still lose small
  files there. So the type of the file system decides. The cost is that LXCFS, which imitates `/proc` over FUSE, must be excluded.
- **Only passing `ENOENT` on,** and leaving it to the scans that follow moved files. That cures the three cases above, but those
  scans know things by inode and age, and a share proves neither. Asking at once whether the path is there needs no state.
- **Storing the part of a short file, marked as torn.** `--allow-changing` would then accept it, though nothing has changed.

**Tests** are in `failing_sources.rs`.
