# 3491. Hard links and holes on shares

*[3950](3950-no-share-is-trusted-with-hard-links.md) ends the exemption of NFS and CephFS.*

## Two files were taken for one

**The problem.** A pool of disks behind one FUSE mount passes their inode numbers on. Names were joined as hard links if device, inode,
size and both times agreed. With bindfs over two file systems, and files that all have one time, the second file was never read, and was
restored with the content of the first. Symbolic links, modes and attributes were mixed up in the same way.

| Option | Verdict |
|---|---|
| Keep no hard links on such file systems | Simplest, but a restore of a tree of links would take many times its room. |
| Store each name, and join those whose hashes agree | One reading of each, but the later ones would be dead bytes in the stream. |
| Hash each name first, make the hash part of its link, and store only the first of each link | Chosen. The catalog's format and its readers stay as they are. |

**The cost** is one more reading for each name of a linked file. A file with 30 names was read twice, and is now read 32 times.

**NFS and CephFS are exempt** for files that have a stamp. An inode number with a time of change in nanoseconds is already believed there
to prove that a file is last night's, and trees of links, as rsnapshot makes them, are common on NFS. A pool that is exported over NFS could
still join two files that were changed in the same tick. That was not tried.

## Holes came back as written zeros

Without `SEEK_HOLE`, a sparse file was stored as all data: one that took 2 MiB needed 256 MiB when restored. Now, if a share says that a file
has fewer blocks than its size and tells of no hole, the reading itself makes holes of its runs of 32 KiB of zeros.

- *Making holes of zeros in the restore,* as `get` does, would cure old versions too. But the catalog does not say whether the room had been
  reserved, and a database's preallocated files must not come back sparse.
- *A first pass that looks for zeros* would be simpler, and read such files three times.

A share that counts no blocks at all makes every file look sparse, so its long runs of zeros all become holes.
