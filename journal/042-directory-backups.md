# Directory backups: one stream, with its catalog at the end

*2027-01-04*

## The problem

A million small files must be cheap, unchanged files must not be read, and the grid must learn nothing of files. A block
costs the grid twelve fragments and an entry in its index, whatever its size, so a block for each file will not do.

## Choices

These were weighed on paper, and only the chosen side was built.

- **A backup is an ordinary stream**: all files' data, then a catalog. A tree of blocks that mirrors the directories
  would let a reader list one of them alone. But it takes a block for each directory and a round trip for each level,
  and `verify`, read-ahead and ranges would have to be written again. The price is that any restore or listing first
  fetches the whole catalog.
- **A leaf is taken over whole, dead bytes and all, and changed files are appended.** Keeping the data in the catalog's
  order, as a tar does, needs no places and leaves nothing dead. But then each changed small file costs a whole leaf,
  and its unchanged neighbours must be read. So dead bytes are allowed, up to a fifth.
- **Places are a part of their own**, since they shift each night while the entries do not.
- **No cache at the client.** The catalog before has each file's inode and time of change. Nothing can go stale, and a
  new machine needs no set-up. Files are matched by path: an inode alone is not unique across file systems.
- **No hash for each file.** It would find equal small files, and make the catalog several times larger once compressed.

## Figures

`scripts/compare-directories` at bf62370: Debian's Linux 6.1.197, 83,753 names and 1.2 GiB, from the page cache, on an
idle machine with 32 cores. Median (worst) of three, in turn. Gridvault's CPU includes its 16 nodes and TLS. Every
restored tree equalled the original in data, modes, owners, times and links.

| Seconds | Gridvault | restic | borg | CPU s: Gridvault | restic | borg |
|---|---|---|---|---|---|---|
| First backup | 1.85 (1.95) | 17.7 (21.7) | 24.0 (24.6) | 16.0 (16.4) | 39.6 | 23.8 |
| Unchanged | 0.24 (0.27) | 4.83 (6.04) | 8.66 (8.75) | 0.96 (1.04) | 6.35 | 8.64 |
| Restore | 1.31 (1.51) | 10.7 (12.0) | 18.9 (19.2) | 10.8 (11.9) | 15.2 | 18.9 |

A cold cache (`--cold`) was not measured.

A million files of 200 to 1,200 bytes in memory, once, on a machine with a load of over 100:

| | Seconds | Read | Sent | Client's peak |
|---|---|---|---|---|
| First backup: 11,301 blocks | 9.3 | 667 MiB | 342 MiB | 453 MiB |
| Unchanged | 3.3 | nothing | 30 KiB | 400 MiB |
| One file changed in each of 2,000 directories | 3.3 | 428 KiB | 6.6 MiB | 401 MiB |
| Restore | 10.1 | | | 264 MiB |
| Restore of one file | 1.3 | | | 232 MiB |

The third line is the worst case for the catalog: a change in each of its leaves stores all its 46 MiB again, compressed
to 6.

A `pg_dump` of 18.4 MB, piped into `put` after a day of inserts, updates and deletions, had 0.65 MB of new data.

## What went wrong

Asking for the list of attributes with an empty buffer gives its size in C, and zero through `rustix`. So the first
version kept no attribute at all. The test that compares a restored tree caught it before it was on main.

## Writes that move no time

A second write through `mmap` to a dirty page moves no time, so the next backup kept the old bytes. The ways out:

- **Distrust what changed shortly before it was read.** No time is long enough, since writeback can be put off, and
  every fresh file is read twice.
- **Sync each file.** That is a flush of the disk for each. Worse, it marks a failed writeback as seen, and a database
  that opens the file later to sync it would not hear of it.
- **Ask for a lease,** which fails while anybody can write. Only the owner may, and it holds writers up.
- **Sync the file system once, after the scan,** and trust only the stamps that the scan saw. We took this. It compares
  no clocks but for the tick, and costs the time that the kernel would have spent within half a minute anyway.

Files in memory have no writeback, and are always read. For one long `write` it is enough to seek for data first, which
takes the inode's lock.

## Left open

The catalog is held in memory, which rules out a hundred million files in one backup. A directory that is renamed is
read again, though little of it is sent.
