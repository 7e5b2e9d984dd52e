# Homes in addresses: two bytes, and what a client can do with them

*2027-01-05*

## The problem

To keep neighbouring leaves on one supernode, a writer must choose where a block goes. So the leading bytes of an
address became its *home*, which the writer chooses, and only the rest is hash. Until then every part of the grid could
assume that leading bits are uniform, and that a client pays 2^k hashes a block to fix k of them. Now they are free.

## How wide

| | 2 bytes | 4 bytes |
|---|---|---|
| Bits of hash left in 32 bytes | 240 | 224 |
| Lopsided splits, each leaving a nearly empty supernode, before one crowded home divides | At most 16; 2 in a grid of 16,384 supernodes | At most 32; 18 in that grid |
| Homes of each of 16,384 supernodes | 4 | 262,144 |

We chose 2. Four homes a supernode sounds coarse, but is not: a prefix of up to 16 bits has exactly its share of the
homes, and a longer one divides a home by the hash. Balance depends only on how many bundles there are. Drawing a home
for each bundle at random, the fullest supernode had this multiple of the mean:

| Supernodes | Bundles | Fullest |
|---|---|--:|
| 16 | 256 (a GiB) | 1.50 |
| 256 | 65,536 (256 GiB) | 1.21 |
| 16,384 | 10 million (a night or two of a 3 PB grid) | 1.17 |

A full grid of 3 PB has about a billion bundles, for which the standard deviation works out at 0.4%. Wider homes would
change none of this. What is lost: beyond 65,536 supernodes, a bundle is divided among several.

## What assumed uniform bits

| Part | Finding |
|---|---|
| Prefixes | **Broken.** They ended at 31 bits, so 2^15 tries a block, not 2^31, would fill a supernode that cannot split. They now have 47. |
| Balance, and splits for more slots | **Broken.** See [091](091-balancing-crowded-homes.md). |
| The filter of a log's batches, and announcements | They took an address's last bytes, which one content has at every home. They now take a fingerprint of both parts. |
| Index pages | Slower in a small index, as below. Kept. |
| Checkpoint parts, spilled lists, `Ord` | Sound. They cut by size and compare 64 leading bits, of which 48 are still hash. |
| The recount after a split | It is divided into 16 ranges of addresses, so one home is counted on one thread: 116 ns a block against 8, or half a second for 4 million blocks. Kept. |
| Listings | They ask each supernode for keys in proportion to its share. Keys have no homes to choose. |

## Index pages

A page finds a row's bucket by interpolation, so a home with many rows, in a page that spans many homes, is one long
bucket. We built the alternative, buckets of 8 rows and a binary search. With `examples/index_cost.rs`, on a machine
that was heavily loaded, best of three, in nanoseconds for a hit and for a miss:

| Blocks | Homes | Interpolation | Binary search | Bytes a block in pages |
|---|---|--:|--:|--:|
| 20,000 | exact | 117, 107 | 148, 123 | 52.1 |
| 20,000 | bundles of 64 | 180, 173 | 251, 173 | 52.1 |
| 20,000 | clusters of 1,500 | 683, 1,225 | 148, 115 | 51.5 |
| 20,000 | one | 117, 116 | 191, 186 | 50.2 |
| 2 million | exact | 694, 617 | 1,357, 1,397 | 51.2 |
| 2 million | bundles of 64 | 803, 833 | 1,244, 1,557 | 51.2 |
| 2 million | clusters of 1,500 | 929, 955 | 1,345, 1,197 | 50.9 |
| 2 million | one | 654, 724 | 968, 1,160 | 49.4 |

The last column is with interpolation. Binary search took half a byte more.

We had expected to need the binary search. But a large index has too few homes for its pages to be sparse, which is one
more gain from two bytes, and there the search's cache misses cost up to twice the time. In a small index the slow case
is about a microsecond, and only for lookups in the crowded bucket. So interpolation stays.
