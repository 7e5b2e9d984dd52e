# 1360. One file costs one file: an index for the catalog

**The problem.** `files` and `restore` fetched and decoded a whole catalog before they looked at a path. For 2 million files that
is 64 MB, and several hundred in memory. A mount would have paid it for each version that somebody opened.

**Options.**

| | Why not |
|---|---|
| A tree of blocks, one for each directory, as restic has | A new format, and a second reader for ever. Small directories would each cost an index entry on twelve disks. |
| Find a page by bisecting the stream | An entry has only its depth and name, and a place is a difference, so no byte can be decoded without all before it. |
| An index after the footer, or a new mark | 0.1.0 and the recovery tool could no longer restore new backups. |
| **An index at the end of the contents** | Chosen. Older readers take it for dead bytes. |

A page is 64 KiB of entries. The index has the decoder's state at each bound, so the one decoder serves both kinds of catalog: one
without an index is a single page. Each page's end state must equal the next bound, and a choice of several paths is checked to be a
tree once more, so a false index cannot lead a restore astray.

**How a reader knows that there is an index.** Not by a magic number, since the last file of an old backup could end in one. My first
idea was the top's `link` field, but 0.1.0 refuses a directory that has one. The root's metadata is fixed before the catalog's size is
known. So the top's depth, always 0, is written in two bytes, which LEB128 allows.

**Hard links.** A later link left out its holes and attributes, which tied it to a page far away. Now only bulky ones are left out, and
the index has those that cross a page.

**Measured,** on 2,010,040 entries and a busy machine, three runs: one file is restored in 0.05, 0.06 and 0.06 s, and 22 MB. Listing the
top's 40 directories through a mount takes 0.07 to 0.13 s.

**The price.** Entries lie depth first, so listing a directory reads a page for each large subdirectory. The index is written anew
whenever the catalog changes.
