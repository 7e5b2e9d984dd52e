# 1001. Where keys lie, and whose history a key has

*The index of names was not built: see [1660](../1660-listing-a-prefix-without-every-node.md).*

This is a decision, made so that the format of roots changes only once ([1000](1000-typed-roots.md)). Neither part is
built, and nothing here was measured but the listings of today.

## Listing a prefix without asking every node

A key's roots lie where the hash of the whole key falls. So a listing costs two calls to every node for each page. With
one `expire` on each client that is an estimated 6 million calls a night at 240 nodes, and 100 million at 1,000.

| Option | For | Against |
|---|---|---|
| Keep keys in order, and split by ranges | A prefix is one or a few supernodes. | A second kind of partition beside hash prefixes, with its own splits. Tonight's dated keys all go to one end. Every root must move. |
| Place a key by its domain and first component | One call for a host's keys. | A bucket, or a fleet under `prod/`, is one supernode that no split can divide. Every root must move, and its pending changes of reference counts with it. An administrator's lookup would have to try each domain. |
| **Leave roots where they are, and add an index of names** | Nothing moves. Writes stay spread evenly. The index may lag in the safe direction. | One more write for a key's first version, and a lookup for each key that is listed. |

**Chosen: roots stay.** The index works as hints do. A key's name is noted under each of its folders, to a bounded depth,
at the hash of the domain and the folder. The note is acknowledged *before* the key's first root, so the index is always
a superset, and a listing confirms each name at its own supernode. A folder with more names than the grid has nodes is
marked as large and drops its notes: asking every node is then the cheaper way. A note is removed lazily, some epochs
after its key was last found empty. The keys of older formats are noted by one pass, until whose end listings ask
everybody. Listing one key needs no index at all, only a request that says that the prefix is a whole key.

The format is ready for that: it takes a new record and a new row, which are variants at the end, and no root changes.

## Whether tenants share a key's history

Two domains that use one key share its supernode and its counter. They see none of each other's versions. But a tenant
sees gaps in its numbers, and so learns that somebody else has that key, and when they write it. A neighbour's versions
also lengthen its lookups, and a copy from another grid could not keep its number.

**They should not share the history, and should go on sharing the address.** With the domain in `Key::address`, every
stored root outside the default domain would have to move, and an administrator's lookup could no longer find all
domains' versions in one place, which is how it refuses an ambiguous key. Nothing leaks through the address alone.

The cure is a history for each key *and* domain inside the supernode. Each root has its domain already, so roots and
requests stay as they are. A checkpoint needs one new row, the last number for a key and a domain, whose floor is the
old row's. The new numbering must begin at a record in the log, so that earlier requests replay to the numbers that
they got. An administrator's `--version` then needs `--domain` wherever the key does.
