# 3921. A source is read no more than needed

## A share's files

**The problem.** Times prove nothing on FUSE and SMB, so `backup` read each file there twice every night: 80 MiB from the server for 40 unchanged.

| Option | Outcome |
|---|---|
| Drop the second reading, now that [3920](3920-direct-reads-on-fuse-and-their-proof.md) catches short reads | It also catches a file that a program on the server has mapped, which moves no time. That would be stored torn, with exit 0. |
| Compare with the previous version, as `recheck.rs` does | Fetches every leaf that small files share, and hashes large files twice. |
| Believe the share's times, by an option | A user cannot know when that is safe. |
| **Keep the hash of a sound reading in the catalog** | Built. Two readings must still agree, and last night's may be one of them. |

The hash is the one that the two readings were compared by. It lies where a stamp would, with 0 nanoseconds. No release believes such a
stamp, so the format stays, and older clients read and build on these catalogs. It costs about 20 bytes a file.
A local file that is open for writing gains too. A changed file, and every file on the first night, is still read twice.

`put` still reads a device or a share's file twice. It could skip that if the tree came out as last night's, but a device that is unchanged to the last byte is rare.

## Short holes

**The problem.** A read of a disk ended at the next hole, however short. With holes of 4 KiB and 10 ms for a request, 128 MiB took 26 s, against 0.7 without holes.

A read now goes through holes that are shorter than the longest leaf, 256 KiB. The reader still knows them, since the check of a bitmap compares
every leaf in a hole for free. More requests in flight would not have helped: nbdkit serves 16 at a time.
