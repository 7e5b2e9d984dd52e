# 5304. A restore took a stand-in for the real folder

**How it showed.** A test of rollbacks on real processes. A nested subvolume of mode 0700 became root's, with 0755, after a rollback from a snapshot. A mount was overwritten
with the old files that it covers. A share that the backup had left out was listed, and hung the restore. `--delete` emptied a folder that an empty mount had covered,
emptied `lost+found`, deleted its own secret, and spared a subvolume that the backup had entered. By the code, a file whose ACL was unreadable gave the mask's rights to its group.

**Cause.** Only `--delete` read the omissions, and only mounts with files were recorded. A plain restore opened each mount to guess whether it was in use.

**Fix.** [5310](../5310-what-a-restore-may-touch.md): `restore/survey.rs` decides from the record and from what the kernel knows already.

**Tests.** `grid/rolling_back/reach.rs`, whose first test draws mounts and subvolumes for 24 rollbacks.
