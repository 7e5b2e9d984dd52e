# 3153. Unread files passed for absent, and `diff` missed hard links

**Found by** two independent tests of the clients.

**A file that a backup could not read** was `removed` to `diff`, did not exist in a mount, and made a `restore` by pattern exit 3. None of them consulted the catalog's missing paths,
except to compare them with a pattern's text. Now `diff` prints `?`, the mount gives an I/O error, and the restore exits 1 if anything is missing where the pattern could match. A
mount's listing of a folder that has other files still leaves the name out, since its type is unknown.

**Hard links** that were regrouped among equal files were no change to `diff`, which compared each path by itself. Inodes do not compare, since a copy has others. It now compares the
first path of each file, among the paths that both versions have, and prints `m`. That takes memory for each file with links.

**Tests,** in `help_desk.rs`: `what_a_backup_could_not_read_does_not_pass_for_absent` and `diff_lists_hard_links_that_were_regrouped_and_not_those_of_a_copy`.
