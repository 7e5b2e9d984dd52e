# 162. The margin trusted an old disk

**How it showed.** Two nodes were frozen, and a third came back with an old disk. Until the new term's first survey, the
status said that one more node might fail, while a backup had just 9 fragments on the nodes that were up.

**Cause.** Without a survey, the margin and `node forget` counted every owner that served in the term, and the new term
had just named the new mount. The same gap hid a disk that was still catching up, and a known loss, whenever a term
began. And with a survey, they counted files that a new mount had listed, but nobody had verified.

**Fix.** Both now count only what a working disk has shown under its present mount.

- A new term marks a slot as `unproven` in the map if its mount is new, if it was unproven before, or if the last survey
  found it short. The coordinator lifts the mark once a survey has seen the owner caught up. Until then the slot is
  behind. The other mounts go on counting, so a split changes nothing in the margin.
- A survey lists the slots with files that are yet to be verified, and their owners do not count.
- While the map suspects a loss, a term without a survey has no margin.

Remembering the last survey in the old leader would have needed no change to the map, but dies with that leader.

**Tests.** The four `r8_` tests from `r8_neither_the_margin_nor_forget_counts_an_old_disk_before_it_has_been_surveyed` on,
in `tools/sim/tests/terms/returning.rs`. The last of them shows that a split raises no alarm. The simulator's theme
`attrition` compares the margin with the disks, and harms nodes for as long as the margin allows it.

**Cost.** The map's format is 5. It only adds a variant, so maps of format 4 are read, in the registry and on disks. After
a restart the map changes once more. A restarted disk is out of the margin until it is verified, so after a power cut of
the whole grid the margin is 0, and `node forget` refuses, for that long. If more than three peers restart together, a
loss is suspected (R10) until their supernode's first survey. As before, a slot that is moving does not count between the
start of a term and its first survey. Speed: not measured.
