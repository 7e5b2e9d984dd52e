# 2263. Stand-ins without room kept a term from ending

**Found by** `r13_backups_are_restored_though_all_file_systems_fill_during_a_batch_and_a_peer_then_dies`, once other changes had given its seed 8 another course.

**Cause.** All file systems filled at once, and the idle disks had yet to notice. Three full owners got stand-ins. The others then passed for "a few that are
full", which are replaced however many slots are behind. More than three owners so lacked the log and had no room for it, and the term could not end, not even
to replace a dead node. Restores went on.

**Fix.** A full owner is replaced beyond the third only once a survey shows that the stand-ins have joined. The test is unchanged.
