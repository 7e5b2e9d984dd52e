# 1023. Retired nodes, and grids without racks

Four cases came from reading the documents. The first three were as they said.

**A retired node was let in again.** `node forget` did not tell a node that had been drained from one that had died, and the
second must be able to bring its disks back (R20). The map now marks a node as *retired* if it was draining, and no supernode
needed it when it was forgotten. It is refused under its name while it has a saved map, or no disk. With disks that `disk
init` has made since, it is a new node. Refusing its disks by id, in any node, was not chosen: a drive that was not yet swept
may still mend a later loss. This guards against accidents. Whoever has the node's credentials is a member, and a certificate
cannot be revoked.

**Its drives held the key that signs receipts.** With that and any token, a client could commit a tree whose blocks are not
stored. Changing the key at each `forget` would fail the backups that are open, and miss drives that are just pulled. Nodes now
sign with a key made from the map's and from their credentials, which are not on those drives. It costs one hash a request,
and no format changes.

**Without `--rack`, one rack can hold four fragments.** No design can find out which machines share a switch or a fuse. From 24
nodes on `status` warns of nodes without a rack. The health stays, since every block is as it should be.

**Its drives hold plain data.** A drain deletes the files, but a file system leaves their sectors, and a drive that has died
takes no more writes. Only encryption before the data reaches the drive can end that. The guide says to wipe or encrypt them.
