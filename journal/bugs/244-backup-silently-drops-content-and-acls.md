# A backup silently dropped content and ACLs

*2027-01-05*

**How it showed.** Without `/proc`, the ACLs of directories were dropped. A file whose size says 0 was stored empty,
whatever it held.

**Cause.** `ENOENT` from `/proc/self/fd` was taken for no attributes, and reading stopped at `st_size`.

**Fix.** Without `/proc`, directories are really opened, and other special files are losses. A file without a stamp is
read beyond its size, up to 16 MiB; more is a loss.

**Test.** `odd_files::neither_a_size_of_nothing_nor_a_missing_proc_loses_anything_silently`.

**Cost.** In a chroot without `/proc`, a tree with a symbolic link is incomplete. A backup that takes in `/proc` now
reads its files.
