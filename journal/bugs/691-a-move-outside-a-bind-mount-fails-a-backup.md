# 691. A move outside a bind mount made root's backup of it incomplete

**How it showed.** Found by a tester, on real processes, after the fix of 770. A temporary file came and went in a bind mount,
and a file elsewhere on that file system was renamed again and again. Each backup exited 1, and was marked incomplete.

**Cause.** Through the mount, a thing outside it has no name, just like one whose name the kernel has forgotten. So it had to be
found in the tree, and never was.

**Fix.** fanotify is asked only if inotify has left a doubt.

**Test.** `changing_sources::what_moves_outside_a_bind_mount_does_not_fail_its_backup`.

**Cost.** None. With too few watches and a change in a directory that has none, such a backup can still fail, and loses nothing.
