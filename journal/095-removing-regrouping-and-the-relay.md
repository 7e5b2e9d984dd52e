# Removing regrouping, the relay and the BLAKE3 driver

*2027-01-05*

## The problem

While every leaf went to a supernode of its own, two mechanisms treated the symptoms. Regrouping
([039](039-restore-fragmentation.md)) sorted a stream's blocks together later, by an *origin* in every block. The relay
([053](053-network-overhead-and-relays.md)) packed many thin calls into few packets. With bundles
([108](108-which-leaves-are-bundled.md)) neighbours arrive together, in few and large calls.

## Regrouping and origins (95bb684)

They are gone, and with them four bytes of every index entry, a setting, and a rewrite of most containers after every
night. What remains is one rule: **a rewrite keeps its blocks in the order in which they lay**, and containers are
merged with their neighbours in time. A test checks it for compaction and for splits.

What is given up: a stream's changes of 30 nights stay in 30 places, where regrouping would in time have merged them.
[096](096-one-way-to-read-a-disk.md) has restores of such streams, against a grid that sorted by origin as it compacted.
Regrouping proper needs more containers than that measurement has, and was not measured again.

## The relay (95bb684)

It was off below 400 nodes, since it halved the rate at 96 and gained about what it cost at 240. A bundle is a call of
megabytes, for which a second hop is all cost. It was removed on that reasoning, with no new measurement. A domain with
`exact` placement still makes a call for each leaf, and in a grid of over 400 nodes may be slower for it.

## The BLAKE3 driver (acc3190)

The driver of [036](036-client-request-batching.md) filled every SIMD lane, through an unstable module of the `blake3`
crate. Both hashed 2,000 leaves of 32 to 256 KiB from the cache, 60 times in turn, with AVX-512:

| CPU s/GB | Median | Best |
|---|---|---|
| The driver | 0.156 | 0.149 |
| The crate | 0.179 | 0.171 |

It saves 0.023 s a GB. That would be 5% only of a night that cost 0.46 s a GB in all, which is about what reading,
cutting and hashing alone take. So the driver is gone, and the crate's version is no longer pinned.
