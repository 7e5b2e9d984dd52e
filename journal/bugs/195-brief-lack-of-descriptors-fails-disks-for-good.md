# A brief lack of descriptors failed disks for good

**How it showed.** Six nodes of 14 could open no file for 3 s during a backup. Their disks stayed failed until somebody
restarted the nodes, and meanwhile most backups could not be restored and none could be made.

**Cause.** The first error of any change fails a volume, even one from opening a file. Only a disk that had failed with
ENOSPC was mounted again.

**Fix.** The volume is still fail-stop, since after an error nobody knows what is durable. But every error that tells of
a shortage (ENOSPC, EDQUOT, EMFILE, ENFILE, ENOMEM) now leads to a remount, which is a crash recovery. A disk that such
an error kept from being mounted at the start is tried again too. Retrying only the `open` would have missed the others.

**Test.** `disks_come_back_by_themselves_after_a_lack_of_descriptors` in `tools/sim/tests/shortages.rs`.

**Cost.** While the shortage lasts, a mount is tried every 2 s, or less often if it takes long. No format changed.
