# Bases for directories and S3 uploads, and counting calls

*2027-01-05*

## Counting calls

The cost that grows with a grid is the number of requests that reach leaders, and nothing counted them. A field in every
reply would have changed each call of the API and all that implement it. Instead the gateway counts in the one function
that sends to a leader, and each gRPC reply carries, in a header, the count since the last reply on that connection. So
the work of an abandoned call is counted too, with the next reply. What a gateway did just before it died is not, and
the count belongs to a client rather than to one of its backups. `put` has a client of its own, so there they are equal.

## Directories

A directory backup takes a file as unchanged if the previous catalog has the same inode, size and times. With dated keys
there was no previous catalog, so every file was read every night.

The bases that the grid offers include other hosts' backups. The same token is not enough to believe one: clones have
the same inodes, and one job may rewrite a file on all of them in the same tick of the clock, each with its own host
name in it. We considered recording the machine's identity or its boot id with the backup. The first is often cloned
too, and the second changes with every reboot. So a catalog is believed only if its key differs from tonight's in
nothing but a time, which is the user's own statement that the source is the same. Other backups still serve as bases
for the bytes that are read and hashed.

## S3

A part of a multipart upload is stored before its place in the object is known. It guesses its offset from its number
and the size of the first part, and searches the object's base from 256 MiB before that. A part can still miss, and
under grouped placement then stores its leaves again at other homes. Completing the upload walks the base in order, and
keeps the base's copy of any leaf that it finds there. So a miss costs a write, and no lasting space.

Calls for an object of 96 MiB on 64 supernodes, under grouped placement, with a new dated name each night and 100 KB of
one byte inserted at the front (`a_later_night_makes_few_calls_and_stores_little_whether_it_is_put_whole_or_in_parts`):

| Request | Calls | Compressed bytes more, after garbage collection |
|---|--:|--:|
| A later night in parts of 8 MiB | 469 to 481 | 26 to 26,150 |
| A later night in one `PutObject` | 36 | 30,562 |
| `CopyObject` | 5 | 0 |

So small parts are still costly: about 34 calls each, for the part's own root, its edges, finding and reading the base,
and reading the seams again. A completion also made two listings, each of which asks every supernode. One is now a
lookup for each part. We tried to drop the other too, by leaving parts that the completion does not name to the hourly
sweep. That broke the tested behaviour that a completed upload leaves nothing behind, so that listing stays.
