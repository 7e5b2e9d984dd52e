# 2651. Two kinds of pattern left files out

**Who found it.** An independent test of the clients, on real processes.

**A later exception undid an earlier one.** After `cache/` and `!cache/keep.db`, a further `!*.db` dropped that file from the backup. The library reports
only the last pattern that matches, and an exception for any depth does not reach into an excluded folder. Inside one, a second matcher now goes without those.

**`restore 'alice/**.odt'` exited 0 with only the top's files.** The library crosses slashes only for a `**` that is a whole name. Now any does.

**Tests.** `an_exception_reaches_into_an_excluded_folder_and_keeps_nothing_else`, `two_stars_cross_slashes_also_inside_a_name`.
