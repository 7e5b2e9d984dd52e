# A failed mount expired the good backup

*2027-01-05*

**How it showed.** A tree of empty mount points was stored with exit 0 under a new key, or after an incomplete version.
`expire` or `--replace` then deleted the last version with files.

**Cause.** It was refused only if the same key's newest version had files.

**Fix.** Every tree without files is refused unless `--allow-empty` is given, whatever came before.

**Test.** `failed_backups::a_tree_of_empty_mount_points_does_not_replace_one_with_files`.

**Cost.** A tree that is meant to have only directories needs the flag each night.
