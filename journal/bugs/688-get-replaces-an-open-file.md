# 688. `get KEY /dev/fd/3` left its caller with nothing

**How it showed.** Found by a tester, on real processes. `get` exited 0, and the file that the caller had open was still empty.

**Cause.** `get` followed the link to the file's name, and renamed a new file over that.

**Fix.** Such a name is refused, with the advice to redirect stdout. Only the links at the end of a path are followed now, so
`/proc/PID/root/file` is no longer taken for this machine's `/file`.

A first fix wrote in place whatever lay behind a link in `/proc`. A second tester showed that a `get` which failed then
destroyed the old file in a container, and that `3>>file` was cut short.

**Test.** `failed_backups::a_restore_to_an_open_file_is_refused_and_one_into_an_open_folder_replaces_the_file`.

**Cost.** None.

**Attacked.** A third tester found an older sibling. In a container's folder, a relative name was put after that folder's name and
so led to the host's file. It now goes through `/proc/self/cwd`. Test:
`a_restore_goes_to_the_current_folder_though_its_name_leads_elsewhere`.
