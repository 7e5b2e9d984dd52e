# 3953. A mount that a machine can run from

**Holes.** Runs of zeros are cut into equal leaves, so the pointer blocks show them. `lseek` looks through 1 GiB at a time, and remembers it.
`cp` asks only if a file has fewer blocks than its size. Counting them would make `ls -l` read every version's pointer blocks, so a stream
claims one block less. An NBD server would have been a second way to the same bytes, and FUSE serves `cp` too.

**Large folders.** `du` and `cp` go by inode numbers, which were hashes, so each lookup decoded a page of the catalog again.

| Option | Verdict |
|---|---|
| `readdirplus` | No lookups, but unreadable names and versions have no true attributes in a listing, and would need exceptions. |
| The cache of pages grows to the largest folder that has been listed | Chosen: two lines. A listing holds as much already. |
| Numbers rise with the place of a file's data | Chosen too, for `cp`, whose reads can then be fetched ahead. Hard links share a place, so they still share a number. |

**Random reads** fetched an aligned chunk of 128 KiB, which touches three leaves. A read that is not near an earlier one now fetches only its
own range, and is cached only by the kernel. The second read in that neighbourhood goes by chunks, as before.

**One more user.** With `allow_other` and a check of each request, a stranger could still `stat` a known path from the kernel's cache.
`default_permissions` would close that, and lock the mount's own user out of other users' files. So names in the top folder are never cached
by the kernel, and every path meets the check. The mount remembers them itself for a second, or each path would ask the grid.

## Measured

At cef6b22b, in single runs on a busy machine, each from a new mount.

| | `tar` | `cp` | `du` | `qemu-img convert` | `get` |
|---|--:|--:|--:|--:|--:|
| 40,000 files of 10 kB in one folder | 15.2 s | 15.3 | 5.0 | | |
| The same in 4,000 folders | 17.5 | 24.9 | 7.9 | | |
| A disk of 16 GiB with 512 MiB of data | 3.3 | 2.9 | | 2.8 | 2.4 |

The copies of the disk take 513 MiB. `du` of 150,000 names in one folder takes 9 s, where it had listed 20,752 in 60 s. Folders still have
hashes for numbers, so `cp` visits them out of order, which is the likely cause of its 1.4 times in the second row.
