# 4220. A hash for each small file

**Problem.** After 30 nights a restore over a tree that was all right fetched 43 to 63% of a full one ([3951](3951-a-restore-that-plans.md)).
Most leaves of small files then have dead bytes, which no directory has, so their hashes prove nothing.

| Option | Verdict |
|---|---|
| A hash in each entry, or a table beside the places | Each backup downloads its predecessor's catalog. That is 30 more bytes a file each night, which do not compress: 0.64 MB on a night of 2.8 (est.). |
| One hash of the live bytes, for each leaf with dead ones | The backup would have to fetch the leaf, or vouch for neighbours that it has not read. |
| Rewrite such leaves as deltas without the dead bytes | No format, but every leaf becomes a delta, and every restore pays. |
| Believe inode and ctime, as a backup does | It would not mend rot, and was asked to judge by content. |
| **Lists among the contents, which later backups take over unread** | Chosen. A night pays for the files that it reads. Old readers see dead bytes. |

A path's last record counts. That is right since every reading that leaves a stamp adds a record, and a file without a stamp is never
looked up. The hash covers the path and the stamp too, and has the 30 bytes of an address. A sealed version's lists are sealed leaves like any
other. Their lengths tell the grid how many small files a night has read, which security.md now says. A stale record is a remnant of a deleted
file, so `gc --erase` counts its list as dead bytes, and `--replace` drops it.

## What failed

- **Lists from 1 MiB of small files on.** A small tree then needs an index, and a night took 53 to 62 calls for 51 to 54. A test's limit of 60 caught that.
  It is 32 MiB now, or a catalog that has an index anyway.
- **A lost list made its version unhealable.** Two tests of healing failed, in one run of two. Records now have the order of their files' data, so `mend` makes a
  list again. For that, files with hard links have no record. A list with stale records stays unhealable, like a leaf with dead bytes. No restore needs it.
- **Gathering the lists once half was stale** cost 9% of a night. Repacking reads half of an aged tree again every other night, so it fetched them as often.
- The index was found through the first leaf of the entries, which was thus fetched twice: 2 to 7% of a night of mail.

## Measured

Plain, on ext4, in single runs, as shares of the bytes that a full restore received. That is 111 MB for 101 MB of documents, and 128 for 141 of files.

| After 30 nights, the directory has | Documents, before | After | Files, before | After |
|---|--:|--:|--:|--:|
| All right | 43% | 0.7% | 53% | 1.7% |
| 1% of the files wrong, all neighbours | 44% | 1.6% | 54% | 2.9% |
| 1% wrong, scattered | 46% | **5.1%** | 58% | **15%** |

Sealed documents went from 61, 62 and 62% to 0.6, 1.3 and 5.5%. The first night grows by 0.6% and 1.5%.

A later night, in both directions, grows by 4.3% for documents and 5.1% for files. In `nightly-bytes` only mail has lists. In one pair of runs it grew by 7%, 3% with a secret and 3% with
`--whole`, where two runs of one build differ by 2.4%. That is some 45 kB, of which the records explain 7. The rest was not traced; the leaf of the index is now fetched too.

**Scattered files still miss the 3%,** and no hash can help: a file of 6 kB costs a leaf of 64, with its bases. Leaves of 16 KiB would still cost 3.5% and the
catalog, for four times the blocks. A gateway could cut a file out of a plain leaf, but not out of a sealed one or a delta.
