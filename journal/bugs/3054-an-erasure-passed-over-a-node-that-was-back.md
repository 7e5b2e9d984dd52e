# 3054. An erasure passed over a node that was back

**Who found it.** An independent test of the core, on real processes.

**How it showed.** A node was given up, and its slot was rebuilt on another. It came back while that other was down.
`gc --erase` named only the one that was down, though the first still had the deleted backup.

**The cause.** A disk that the map has dropped keeps all its files until its slot's owner has caught up (R11). In a healthy
grid `gc --erase` waits until all have swept. In any other it waited for nothing of the kind, and named only nodes that
are down, failed disks and files that are set aside.

**The fix.** The status says of each node whether a sweep is due. The command gives those ten seconds, and then names
them among its exceptions. The time decides only when it stops waiting: a node that has not swept is always named.

To release a dropped disk's unused containers sooner would erase more. It would also delete older codings at the very
time when the supernode lacks a disk (R20), so it was not done.

**The test.** `an_erasure_names_a_node_that_is_back_and_must_keep_its_files_while_its_successor_is_down`.
