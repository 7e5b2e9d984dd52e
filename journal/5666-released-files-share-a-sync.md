# 5666. Released files share a sync

All figures are simulated: one run each of `full_night`, with 32 disks at 118 MB/s for a minute, a collection and a dead node.

**Problem.** A sweep removed one file at a time, and synced its folder after each. On 240 real nodes, folders' commits took 0.4 arm s a GB ([4162](4162-later-nights-on-separate-machines.md)).

**Change.** Four files are removed under one sync. Those of which the journal still has edits also share their sync, and the commit that revokes the edits.

**Gain.** With eight files, the commits of the file system that serve no request fell from 0.30 to 0.24 arm s a GB. That is less than two runs differ in all, 4.7 and 4.9. Four should save six sevenths as much.

**Why not eight.** Leaders' claims wait during a removal. And with eight, `a_new_term_takes_writes_while_its_disks_delete_the_files_of_many_supernodes` failed: the disks had deleted 54% of
their files by the end of its backup, and it allows half. With four they have deleted 30%.

**What else such a night spends,** in arm s a GB:

| For | | What stands in the way |
|---|--:|---|
| The journal | 1.15 | One sync for each beat |
| Reading fragments for compaction and repair | 0.90 | The bytes must be read. |
| Flushing containers and logs | 0.90 | A seek for each file that a segment has touched |
| [Checkpoints](5665-the-seeks-of-a-checkpoint.md) | 0.69 | Each peer writes every entry two to four times, and reads it back. |
| Installing the files of fills | 0.35 | Two commits for each: one makes its bytes durable, and only then may another give it its name. Fills on one disk could share them, but seldom end together. |
| Lookups, and a round's children | 0.28 | A seek for each page |

**Test.** `r13_released_files_share_the_syncs_of_their_folder`.
