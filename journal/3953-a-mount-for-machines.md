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
