# 3002. Rot at the end of a journal cost its last fragments

**Left open by** [2208](2208-a-journal-with-silent-damage-was-deleted.md). After a power cut, one flipped bit in the last byte of four journals cost an acknowledged block.

**Cause.** A group without its end passed for torn, and its segment was deleted. But a torn group and a rotten one look alike.

**Fix.** The disk no longer tries to tell. It keeps a segment whose loose end has any fragments that their container lacks, and takes them back. If they were
never acknowledged, that does no harm: a place in a container only ever has one content. What the damage itself covers is lost, as in any other file.

**Test.** `r11_a_journal_whose_very_end_has_rotted_gives_its_last_fragments_back`.

**Cost.** After a power cut in the middle of a commit, a disk may keep one segment until the grid is healthy, and says so.
