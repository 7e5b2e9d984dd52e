# 2650. Clients that wrote one stream at once chose different homes

**Who found it.** CI: `clients_share_blocks_even_when_they_write_them_at_once` failed once. With 12 nodes and eight clients on two cores, one round
of 25 then stored 10.2 MiB for 8.0.

**Cause.** [2207](2207-a-half-written-bundle-was-stored-twice.md) mended only streams of one bundle. In longer ones:

- A client that saw another's head, announced or half written, spilled the leaves near it, while the other bundled them. A new connection's first writes are
  small, so half-written bundles are the rule. Two clients that each won some heads did this to each other.
- The client that was first took its stream for private, and cut its last wave by bytes. The others cut it by content.

**Fix.** Where a leaf goes must not depend on how far a twin has come. So in a stream's first 32 MiB, a leaf that is found at its own bundle's home makes
no other spill, and a stream that ends there has its last wave cut by content. Further on, the first rule holds in a wave with a head that another client has
announced. A private wave that finds anything is cut again, by content.

Copies stored by eight clients on the fake grid, as the mean and the worst of 100 seeds (10 for the longest):

| Leaves | Writes take up to | Before | Only if a head is announced, or a bundle's start is stored | As it is |
|--:|--:|--:|--:|--:|
| 100 | 30 ms | 1.08, 1.39 | 1.02, 1.31 | 1.00, 1.00 |
| 256 | 30 ms | 1.09, 1.39 | 1.00, 1.30 | 1.00, 1.00 |
| 256 | 3 s | 1.47, 1.89 | 1.14, 1.41 | 1.00, 1.00 |
| 450 | 3 s | 1.50, 1.87 | 1.27, 1.62 | 1.00, 1.00 |
| 2,000 | 30 ms | 1.06, 1.10 | 1.05, 1.08 | 1.05, 1.12 |
| 2,000 | 3 s | 1.55, 1.70 | 1.53, 1.66 | 1.48, 1.58 |

The middle column was the first attempt. It misses bundles whose parts are written side by side, and announcements, which last two seconds at most.

**Left.** The attempt did little for long streams. Their followers learn the first client's homes only once it has written them, and wait 0.8 s for that. Two cures were
not built. To announce every leaf at its bundle's home costs each first night the lookups that bundles are there to save. To apply the first rule
everywhere takes away the spill by which clones come to share their updates ([108](../108-which-leaves-are-bundled.md)).

**Cost.** A new stream of 12 to 32 MiB asks for up to 16 more leaves. Changes in a clone's first 32 MiB may be stored once more; that was not measured.

**Tests.** `clients_that_write_one_short_stream_at_once_choose_the_same_homes_however_slow_the_grid`, and the expected failure
`a_slow_grid_stores_a_long_stream_of_several_clients_about_once`.
