# The same data did not heal an older version

*2027-01-05*

**How it showed.** After a loss, two versions of 100 MiB were put again, as `verify` advises. Neither was healed, and
their data was stored at other homes. Seed 71002006 met the same, and the promise and its check had been narrowed for it.

**Cause.** A leaf's home is its writer's choice, and a backup learnt the old homes only from its base, one for each leaf
of a segment. A small stream has no base.

**Fix.** `Hello` says whether a loss is suspected. If so, each batch is compared with the same part of all versions of the
key and of its series, and every copy of its leaves that is missing is written (`put/heal.rs`). To go by position needs no
memory of what is lost, and no more reading than the stream pays for. The random runs again demand healing with no
version named.

**Tests.** `nights::r6_the_same_data_heals_a_version_that_is_not_its_base`, and
`bases::r10_two_copies_of_a_leaf_in_one_segment_are_both_healed`.

**Cost.** A new field in `HelloReply`, which a client of small streams calls once a second. While a loss is suspected,
as after a power cut, a
backup lists its key, and reads three batches' worth of each version's pointer blocks for each batch (not measured).

**What is left.** Data that has moved by more than a batch is healed only through the base.
A stream of under 16 leaves heals only copies at their own homes, where nearly all such lie. For the others, and past
1,024 versions, it takes `--base-version`.
