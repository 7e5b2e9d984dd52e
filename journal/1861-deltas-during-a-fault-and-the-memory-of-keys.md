# 1861. Deltas during a fault, and the memory of keys

## Deltas

While any supernode failed roll calls, every client sent each of its deltas again, whole. [1540](1540-deltas-against-the-peers.md) thought that a receipt would take
rewriting the chain. But the gateway already checks a hit on a delta down to its bases, and the client merely never asked. It now does. The healer
seals a copy of such a leaf, so older versions are healed as before.

At first I asked only for deltas that were found in the base's pointer blocks. The test passed, and failed once placement had changed: those pointer blocks
may be in the failed supernode too. A cache that was made with the base names the deltas anyway.

Leaves that change during the fault are still stored whole, and no receipts are derived, so each delta costs a query. The bytes saved were not measured.

## Keys

A key with one version took 776 bytes ([1660](1660-listing-a-prefix-without-every-node.md)). The nodes of the keys' tree are half empty, so each inline byte costs two.
Further versions, locks and other domains moved behind pointers, and a root that is loaded is no longer cloned, which gave its metadata a reference count.
Together that makes **585 bytes**, in one run with 50,000 more objects.

The aim of 500 is still missed. By its fields the root alone takes about 320. Less would mean keeping roots encoded, and decoding them for each listing.
