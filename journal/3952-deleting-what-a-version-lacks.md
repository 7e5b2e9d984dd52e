# 3952. Deleting what a version lacks

**The problem.** A rollback left an intruder's files. But a name that a version lacks may also have been excluded, unreadable, or in a
file system that was not entered, and versions recorded only the second.

**Where the record lies.** Clients of 9d180e52 must still restore new versions.

| Option | Verdict |
|---|---|
| In the root's metadata | Patterns may have 1 MiB, and the skipped mounts are known only after the scan. |
| In the list of missing files, or an attribute of the top | An old client would call the version incomplete, or try to set it. |
| Before the entries, found by a magic number | A user's file could end in that number, and forge a record in an old version. |
| After the index, where old readers ignore bytes; small catalogs get an index too | Built, and dropped. An index holds offsets, so a full read no longer gave the leaf of an incremental version's entries, and a test of healing failed. |
| Before the entries, announced by writing the length of the top's name as an overlong zero | Chosen. It is the index's own trick, costs 12 bytes, and no block. |

The price: the first leaf of the entries differs from what 9d180e52 makes, so a new full read does not heal that leaf of an old version.

**Deleting comes last,** after a sync, and not at all if any file has failed. Deleting first would free room, but a renamed file may be the
only copy of the one that then fails.

**The doubts that spare or refuse** are in [the manual](../docs/restoring.md#deleting-what-the-version-lacks). Three were not obvious:

- On a file system that ignores case, `README` is the `readme` that has just been restored. A folder in which one of the version's names
  is found and not listed is left alone.
- `--allow-changing` stores a version as complete that may lack moved files. The record says so.
- A folder that was a mount point may now show the files that the mount hid, which no backup has seen.
