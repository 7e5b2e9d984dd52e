# 2654. Restores that hung, or were interrupted

**Who found it.** An independent test of the clients, on real processes.

**A restore into a mount that hangs ignored `--timeout`.** Only sources were watched. Now `restore` and `get` watch their targets in the same way. A sync is not
watched: it shows no progress, and one of gigabytes to a slow server must not fail a restore that works.

**Ctrl-C left a read-only folder writable,** and the next run took that for its mode. `restore` now catches the signals that `get` does, unless it was started to ignore them, and gives such folders their
modes back. SIGKILL still leaves the owner's bit. To open the folder only while each file is linked would not close that gap either, and all writers would share the bit.

**Tests.** `a_restore_into_a_mount_that_hangs_is_given_up`, `an_interrupted_restore_leaves_read_only_folders_read_only`.
