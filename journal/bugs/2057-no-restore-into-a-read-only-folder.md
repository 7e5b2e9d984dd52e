# 2057. One file cannot be restored into a read-only folder

**Found by** a trial of restores as an ordinary user. A restore of the whole tree could.

**Cause.** Only the folders that were restored were made writable meanwhile.

**Fix.** So are those above the chosen paths, until the restore ends.

**Test.** `an_ordinary_user_restores_one_file_into_a_read_only_folder_of_their_own`.

**An independent test of the fix** found that a signal leaves the folder writable for its owner. That is open.
