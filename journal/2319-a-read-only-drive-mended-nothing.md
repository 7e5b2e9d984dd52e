# 2319. A read-only drive mended nothing

**Who found it.** An independent test of the operator's tools, following the recovery guide.

**How it showed.** Three nodes were gone, and a fourth's drive could only be read. Its copy lacked files. The original
was added to another node, and `get` still found only 8 of 9 fragments.

**Cause.** The map takes in no failed disk, a failed disk asks no leader about its files, and it cannot store the new id
that it needs beside its copy.

| Option | Verdict |
|---|---|
| Take failed disks into the map while a loss is suspected | That would undo `node forget`, and does nothing for a disk whose copy has its id. |
| Send the operator to the recovery tool | It restores streams, and mends nothing by itself. |
| Show the files under an alias that is kept in memory | Chosen. No term has had that id, so it can count towards no quorum. |

**Fix.** While blocks are lost, a node offers the files of such a drive under an alias. The alias goes once no loss is
suspected and no slot names it.

**Test.** `r20_a_drive_that_can_only_be_read_mends_a_loss_though_a_copy_has_taken_its_place`.
