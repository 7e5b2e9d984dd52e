# Healing a version that was whole failed

*2027-01-05*

**How it showed.** `backup --base-version` of the very same directory exited 1 for an incremental version that had lost
nothing, or had been healed before.

**Cause.** If its catalog healed nothing, all files were read, which gives another stream than the version's.

**Fix.** It exits 0 if the version is whole, and the directory has its paths, sizes and times. With other files it still
fails, since whoever runs that expects them to be stored.

**Test.** `directories::a_version_that_is_whole_needs_no_healing_but_other_files_do_not_pass_for_it`.

**Cost.** None: a scan takes the place of the full read.
