# 1300. Abandoning a supernode

Since [1020](bugs/1020-a-grid-never-goes-back-in-time.md) a supernode goes on only with 7 of its own disks. So six that are gone for good stopped it for
good, and with it every key that hashes there, and all garbage collection, since a round needs every supernode. The manual's
advice was to set up a new grid.

`gridvault supernode abandon` starts that one supernode again, empty (R22). The counts are in
[1301](1301-rounds-recount-while-blocks-are-missing.md). This entry is about the rest.

## The new identity is in the term

| Option | Verdict |
|---|---|
| A new field in the supernode, in file names and in each request to a peer | Changes three stored types, and every path that compares positions would have to compare it too |
| The next term, with an empty start | A lost disk may have a higher term, from a branch that a forced rebuild left out. It would win the next merge, and its promise would refuse the new term. |
| **Terms jump to the next multiple of 10¹⁷** | Chosen |

With the jump, fences, merges and releases all do the right thing unchanged, and a
survivor joins as any disk does whose log has a void tail. Three places had to learn of it: `--last-known` reads no log of an
earlier life, a rescue does not take an abandoned sibling's new log for a finished handover, and a request to a leader names
the life. Without that last one, a gateway with an old map could get "no such key" from a leader on the same disk, and pass it
on without the notice, on which S3 relies. The price is 4 to 8 more bytes in each index entry of that supernode.

No fence is sent. The saved map does that work, and a command that is refused has then stopped nothing. A token that the old
term issues in the meantime is among those that are revoked.

A disk counts as answering if it is reported to work in any node, or if other nodes hear its node. `node forget` asks each
device and counts only those that answer. Here that would err the wrong way: a busy grid could be abandoned.

Disks set their files aside as they do for a cut, but only the chains that overlap the prefix. Links to all containers would
make every later compaction on a 20 TB disk free nothing.

## Tokens

The coordinator has each surviving disk read its roots, and takes the tokens from the longest log, without its last batch,
which may be void. The same reading names the keys for the preview. The table travels in the map until the new term is open.

Starting the new chain from the survivor's log, with a record that drops all but the tokens, would need no such transport.
But if that one disk then died, the new term could neither open nor be abandoned, since its 12 disks answer.

Tokens beyond the log are revoked as a range, since nobody could name them to revoke them. If no log is left, that is every
token but the first administrator's, and the domains lose their names. That is harsh, and the preview says so.

## Versions

They go on above the time in milliseconds. A fixed step for each life was the first idea, but a copy from another grid keeps
its number, which may lie above that grid's own step. The step is kept as well, for a clock that is far behind.

## S3

A bucket that has keys, and whose record may have been lost, is refused. The first plan was that `CreateBucket` makes it an
ordinary bucket again. But tools create their bucket before they write, so the next night would have freed the
old versions after all. It now comes back with versioning, and only for a `write` token. The price: a bucket that never had a
record, and whose record would lie in that supernode, must be created too.

## A wrong guess

I took the record of acknowledged batches for something that the jump leaves right. It holds a parent to its children's
batches. So when six disks went in the instant of a split, one child was abandoned, and the disks returned, the parent's term
could never end: they were taken for old copies. A scenario for the sibling found that. The record now leaves out the other
lives that the map knows of, and still holds an old map to those that it does not.

## On real processes

Eight clients backed up into 26 nodes, with epochs of 3 s, while six peers of the supernode of address 0 were killed and it was
abandoned. Of 216 acknowledged versions none gave wrong bytes, and all 129 that began after the kill restored. `sync
--deletions` then deleted no copy, and a `sync` back copied 22 versions and mended 41 with 6.3 MiB. After the disks' return and
`gc --free-orphans`, every version was whole and the audit agreed.

Full disks of 32 MiB set their files aside and went on. In the simulator they fail instead, and keep their files, since a
simulated link takes as much room as a copy.
