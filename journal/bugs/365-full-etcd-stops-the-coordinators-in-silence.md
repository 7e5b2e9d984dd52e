# A full etcd stopped the coordinators in silence

*2027-01-05*

**How it showed.** etcd reached its quota. No coordinator was active, yet all were ready, and none logged a warning. And a
large grid could get there by itself, with five minutes of whole maps ([148](../148-a-map-of-any-size-in-etcd.md)).

**Cause.** The error of writing the lease was dropped. etcd was compacted only by time.

**Fix.** Every error of the lease is logged, and makes the coordinator unready. After each 16 MiB that it writes, the
registry has etcd compact up to where it was 16 MiB before. The guide says how to free an etcd that is full.

**Tests.** `no_coordinator_is_ready_while_the_registry_refuses_writes`, and
`old_maps_do_not_fill_etcd_however_seldom_it_compacts_by_itself`, which writes 150 MB into a real etcd with a quota of 100.

**Cost.** A compaction is of the whole etcd, so another program that shared it would lose its history too. Time: not measured.

**Attacked since,** by somebody else. Three real members were filled under load. All coordinators became unready, reads went
on with two nodes down, and the guide's three commands brought the grid back. They did so too after a node had died, a
`rebuild` had failed against the full etcd, and all coordinators had restarted. One weakness was found by reading, and left:
a lease counts for its ten bytes or so, and costs etcd far more, so an idle grid relies on etcd's own compaction.
