# 2310. An erasure left data in silence

**Who found it.** An independent test of the operator's tools, and a check of clients' records under faults.

**How it showed.** After `gc --erase`, a deleted object's metadata and tags were in the logs of twelve disks. A drive
that no longer mounted, and a `rejoined` folder, had a tenant's bytes, and the command named neither.

**Cause.** An erasure rewrote containers, but trimmed a log only if that saved enough space. The command looked at the
disks that the map still had, and nothing reported the files that a disk keeps in case of a loss.

**Fix.** A supernode has not finished an erasure until its leader has written a whole checkpoint in the erasure's last
epoch. By then it has also forgotten its answers to requests, which hold roots too. Each peer flushes its journal after
that trim. Nodes report their kept files, and the command names those and all failed folders. It does not delete kept
files, since they may be the last copies of another tenant's blocks.

A test of the fix found one more place: a part that its upload's completion had left out, until the endpoint's hourly sweep. The
command frees those, and counts the open uploads.

**No cure.** A block stays while a version shares it or is a delta of it. Keys stay in the audit log, whose purpose that
is.

**Test.** `an_erasure_removes_metadata_and_tags_and_names_the_folders_that_it_has_left`.

**Cost.** An erasure rewrites every supernode's checkpoint.
