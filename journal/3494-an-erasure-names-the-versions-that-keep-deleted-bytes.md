# 3494. An erasure names the versions that keep deleted bytes

**The problem.** A file was overwritten or deleted, the only version that had it was removed, and `gc --erase` exited 0. `grep` still found
the bytes on the disks: in the base of a later version's delta, or in a leaf that a small file had shared. Live versions need those
blocks, so no collection can take them. The command also exited 0, with a warning, for a node that was down.

| Option | Verdict |
|---|---|
| Rewrite the live versions without those bytes | A version's address, lock, seal and copies all rest on its blocks, and the grid has no secret. |
| Name every version that has deltas or is a directory | Needs no reading, but fails on a grid from which nothing was ever deleted, and no backup of a directory could ever clear it. |
| Go by gaps in the numbers of versions | Blind to dated keys, and to whether the deleted version was built on. |
| Walk each series from its oldest version, and note which blocks are *shown* | Chosen. |

A leaf is shown once a live version uses all of it as content, and its bases are shown too. A version that needs any other block is named. That
reads pointer blocks, deltas, and the catalogs of directories with dead bytes, and no other data. Series without deltas or such directories are
not read at all. The time on a large grid was not measured.

**It goes by series, not by domain.** That bounds memory to some 20 bytes for each leaf of four series. The price is a needless "may" for a
version that builds on a live one of another series. A delta that only inserts, and a file that was only touched, are named needlessly too.

**Sealed versions.** Their trees are plain, so their deltas are judged exactly. Their catalogs are not, so nothing told whether a sealed
directory has dead bytes, and `--read-all` could not have cleared it. Its writer now states `has_no_dead_bytes`. That tells the grid one more bit
of a sealed backup. Without it, a sealed directory is named unless all its leaves are shown by others.

**The versions are listed twice.** One that is deleted after the collection has passed would be missing from the second listing, though its
blocks are still there.

**Tests** are in `erasing.rs`.
