# 2056. A second restore leaves the top private

**Found by** an independent test of the backup client. After an interrupted restore into a new directory, the next
exited 0 and left it root's, with mode 0700.

**Cause.** The top, and the folders above a single path, got their metadata last, and the second run took them for the
user's own.

**Fix.** They get it before any file is written. A warning was the other option, and would have mended nothing.

**Test.** `a_restore_that_is_run_again_gives_its_new_folders_their_owners_and_modes`.
