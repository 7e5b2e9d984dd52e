# 1107. A hard-linked file of an overlay was still left out, once

**How it showed.** `such_a_link_is_not_lost_if_it_begins_to_move_once_new_files_are_no_longer_followed` failed in one run of five, at a load
average of 130: a backup exited 0 without a file that kept moving. It is the case of [922](922-overlay-hard-linked-file-counts-as-new.md).

**The cause was not traced.** Once such a file is out of sight, the backup waited two scans for its copy to be seen moving, and then let it go. Nothing
links the copy to the file, so that was a guess.

**Change.** The file now counts as missing until a scan during which nothing changes. That only ever turns a success into a refusal.
Whether it closes the hole that the test met is not shown, so the known issues keep a line.

**Cost.** On an overlay that never rests, changing or deleting a hard-linked file of a lower layer during a backup makes it incomplete.
