# 4908. The spare of a locked version could be deleted

Found by a test of the recovery procedures on real processes. A version whose deltas had lost bases restored only from its spare. The client's `append` token
deleted that with `rm --unfinished`, and so did a `domain rm` that refused to delete the version. A new root under the spare's key replaced it too.

A spare was an ordinary unfinished root, and two of its three deleters looked for its version. Now the gateway does that for all: while the version lives, its spare needs
the right to delete it, and no lock or hold on it. No new root replaces a spare, so a second heal leaves two. `the_spare_of_a_version_is_as_safe_as_the_version` shows it.
