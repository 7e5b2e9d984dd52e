# A root stores its series

Jobs and guards took a backup's source from the digits of its key, each time anew. A root now stores a `series`: what its
writer states, or else its key with whole dates starred, which was already its job's name.

| Question | Options | Taken, and why |
|---|---|---|
| Where the default is computed | In each reader, for a root that states none; or once, by the leader | Once. A reader's patterns may be of another release. Roots of formats 5 to 11 have no leader to ask, so `Series::of` is pinned by a test. |
| Memory | A string for each root | Shared with the key if equal, and else with the key's newest version. So it mostly costs 16 bytes. |
| Quotas | Charge its length; or only what exceeds the key's | The excess. The charges of old roots are stored as sums, and deleting one must take off what was put on. |
| A series outside the token's prefix | Refuse all | Only a stated one is refused. A default can lie outside, as `bucket/*` does for a token of `bucket/folder`. A *copy* with a foreign series gets the default instead, since a second site should rather keep the version than its label. |

A job's backups gained `is_unproved` without a new layout. They are stored in logs, in checkpoints and in the map, so a
new field would have needed an old type in all three. Their last field was an `Option`, which postcard writes as an enum
of two, so it became an enum of three.
