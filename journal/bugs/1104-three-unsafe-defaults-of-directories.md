# 1104. A missing mount, a torn file and a deleted secret, each with exit 0

All three were run on 128ae735 under default settings.

## A missing mount

`backup --replace` deleted the only version that had the mount's files. The catalog now marks mount points that have
files, and the next backup looks whether any is empty. Treating every emptied directory so would fail on each spool.

Two traps. On the second night the previous version has no files there either, so the list of what is missing carries the
expectation on, also for mounts inside the missing one. And the grid offers a dated key's predecessor only if it is large,
which a test with a tiny tree found; without one, the backup lists the keys.

**Cost.** `--read-all` fetches a catalog too. A small backup under a dated key makes one listing. A tmpfs that happens to
be empty counts as missing. Clients of 128ae735 refuse a catalog with the new marks.

## A torn file

A file that changed while it was read got a warning. Its size cannot tell a log from a database, which also grows. So each
reading is hashed, and a file in doubt is read again and compared. In doubt means that its times moved, or that they
might not: it changed after the sync and has a writer. An idle open file is therefore still read once.

The first design compared only the bytes up to the size at the start. But a database that extends its file, and points
to the new end from a page yet to be read, passes that test without its tail. So the first reading follows the end, for as
long as it gains on it, and equal readings then prove the state at that moment.

Sending the second reading at once would have doubled each busy file in the stream. It is only hashed, and a third is sent
if the file has come to rest. A small file gets 100 ms for that, since both readings fit into one save. A file that shrank
during a reading is never taken for one that grew, though it may be full again by the second.

**Cost.** XXH3 over all that is read (not measured). A growing log is read twice, and a file that changed once four times.
A backup of a running database exits 1.

## A deleted file's bytes

Small files share leaves, and a leaf was reused while any of its files lived. Reading its other files again does not end
there: each straddles the next leaf, which then has dead bytes, and so on through the tree. Instead `--replace` fetches
the leaf and stores its live bytes in the same place in the stream, so no file is read. A changed file's old bytes go too,
since nothing could tell them apart once that file is deleted.

**Cost.** With `--replace`, a leaf of about 64 KiB is fetched and stored for each small file that changed. Leaves shrink
over the nights, at worst to one for each file, until a `--read-all`.

**Tests.** `volumes.rs`, `restless_trees.rs`, and
`directories::a_version_that_replaces_the_others_holds_no_byte_of_a_deleted_file`.
