# An empty tree that was allowed expired the good backup

*2027-01-05*

**How it showed.** A job that always gives `--allow-empty` stored empty mount points, and `expire` deleted the last
version with files. The empty trees that d86f5c5 has stored unasked did the same.

**Cause.** [234](234-failed-mount-expires-the-good-backup.md) refuses such trees, but a root does not say that it is one.

**Fix.** Before anything of a series expires, `expire` reads the catalogs of the directories that it would keep, those
of up to 16 MiB. One without files, or whose catalog is lost, is treated as incomplete.

**Test.** `failed_backups::a_tree_without_files_is_never_the_one_to_keep`.

**Cost.** One read for each small directory that is kept (not measured), and `expire` fails if that read does. The last
versions of a tree that was emptied on purpose stay until `rm`.
