# 3951. A restore that plans

**The problem.** `restore` fetched, wrote and synced every file, whatever was there. One changed file cost the whole tree, and an
interrupted restore or `get` began again.

**The design** has three steps. *Plan:* walk the version's pointer blocks, hash what the existing files hold at each leaf's place,
and note the ranges that agree. *Keep* the files that agree throughout. *Write* the others, from one download of all missing ranges
and from the old files. `get --in-place` is the same plan with one file, which is written where it differs.

| Question | Options | Choice |
|---|---|---|
| What shows that a file is right? | Size and time; a hash of each file in the catalog; the leaves' hashes | The leaves'. Ransomware can keep times. A hash for each file costs every backup CPU and 32 bytes a file that do not compress, and helps neither old versions nor large files with small changes. |
| Patch a differing file, or replace it? | Patching needs no room | Replace. The old file stays until the new one is durable, and nothing is written through a hard link to the outside. |
| The old file changes between its hashing and its copying | Hold the bytes in memory; keep every leaf's hash; go by its ctime; a keyed fingerprint of each 2 MiB | The fingerprint: 40 bytes for 2 MiB. If it fails, that range is fetched. A ctime misses `mmap`, and the file may be another user's. |
| A right file has the wrong owner, or more links | `chown` it; copy it | Copy. Its old owner may still have it open, and a link may lead outside. Only mode and time are mended in place. |
| A tree is one large file, and is killed at 90% | Nothing is left, as before; leave a draft | A file of 16 MiB or more is linked as `.gridvault-HASH.partial` while it is written, under `flock`. It is still published from its descriptor, so two restores cannot swap their files. |

**What it cannot do.** Small files share leaves, so one that differs costs a leaf. A leaf with dead bytes of a former file cannot be
judged at all, and is fetched: its files are then compared, and not written. Moved files and shifted data are not searched for.

**A wrong guess:** that a sealed leaf's id is always in a list. The property test found a right file that was rewritten. Without a list
the local bytes are now sealed again, which gives the same block.

**A wrong result, found by an outside check:** the plan believed the page cache. After a write-back has failed its pages count as clean, so
the second run found all "there" and exited 0, with other bytes on the drive. So did a device that had been written behind its cache. The
plan now drops the cache, syncs and drops again if `mincore` still finds pages, and distrusts those that stay. `O_DIRECT` would see the drive too, but it leaves the stale pages
for the next reader, and for the partial pages at the ends of each range that is written.

## Measured

At cef6b22b, as a share of the bytes that a full restore moves, in single runs. The trees are the two of small files that were aged
for 30 nights: 21,915 files of which 2% change each night, and 5,440 documents of which 6% do.

| The directory has | Files, read afresh | Aged | Documents, read afresh | Aged |
|---|--:|--:|--:|--:|
| All right | 2.0% | **54%** | 1.1% | **63%** |
| 1% of the files wrong, all neighbours | 2.3% | 54% | 3.2% | 65% |
| 1% wrong, scattered | 16% | 60% | 5.7% | 66% |

So the aim of 3% holds for disks and for trees whose bytes lie in files of 64 KiB or more, which `rolling_back.rs` asserts, plain and
sealed, with deltas. **It is missed for small files,** and by far once they have aged: most of their leaves then have dead bytes.

Only a hash for each small file would cure that. It would bring the aged trees to the figures of the fresh ones, and no lower, since a leaf
is the least that can be fetched. At 16 bytes a file it would add up to 0.35 MB to the first tree's night of 1.5 MB, and a cryptographic
hash to each reading. It is not built. Until then `--read-all` or `--replace` makes a version without dead bytes.
