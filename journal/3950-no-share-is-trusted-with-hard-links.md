# 3950. No share is trusted with hard links

**The problem.** [3491](3491-hard-links-and-holes-on-shares.md) joined names unread on NFS and CephFS if their inode numbers, sizes and
times agreed. A server may export a pool, whose disks number their files alike. With bindfs over two file systems, which strace made
answer as NFS, the second file came back with the content of the first. The snapshots of bcachefs had the same exemption.

**The rule** is now one question: is this kind of file system known to number its files uniquely? If not, each name is hashed, and the
hash is part of its link.

**That alone was wrong on the second night.** NFS keeps stamps, so a later night takes a file over unread, with the link that the scan
made of its numbers. The data was then right in the stream, and the restore joined the two files all the same.

| Option | Verdict |
|---|---|
| Linked files on such file systems keep no stamp | Fewest states, but a tree of links, as rsnapshot makes, would be read under every name on every night. |
| Raise `trust::RULES`, and take the old link over | Every file of every machine would be read once more. |
| Take the old link over if it shows that it was proved: a proved link has the inode's bits inverted | Chosen. Names that an earlier release joined unread are read once, which also mends what it got wrong. |

**The cost** on NFS is one reading of each name of a linked file, on the nights on which its stamp is new. A new link changes the stamp, so
a tree that gains links to all its files each night is read under all its names. It was read once before.

**What is still believed** is that a path with last night's inode number, size and times to the nanosecond holds last night's content.
That compares one name with itself, and is [the rule for all stamps](../docs/directories.md).
