# 584. Two old suspicions: the margin's failed restores, and rot on XFS

**Two restores that failed although the status had allowed the last failure.** Those scenarios were not kept. About 1,300
new ones, of 70 steps on 12 to 22 nodes, were run instead, on the code before [580](580-read-errors-make-all-disks-drop-their-logs.md).
They mixed backups, splits, drains, `node forget`, collection, low budgets, partitions, held messages and power cuts. Half
harmed nodes for as long as the margin allowed, and restored everything before any node came back. The others stopped up to
seven nodes at once, destroyed up to three, and had full file systems and read errors. Every backup restored, and no block
counted as lost in the end.

An earlier version of them did fail twice in that way. Both times it had killed idle drives, which a node notices only when
it uses them, so the status could not know. With those drives counted, it did not recur. That may have been the old cause too,
but nothing shows it.

**A fragment that was mended as rotten after a power cut on XFS.** A fill said "mending rotten fragments" of any file that it
failed to read, as it does on a file system that has been shut down. The scenarios above inject no rot, and many said so too.
The log now tells the two apart, and of 16 such scenarios that were run again, none reported rot. It was not tried on XFS.

**Later.** The idle drives were a bug of their own: [712](712-idle-dead-drives-stay-in-the-margin.md).
