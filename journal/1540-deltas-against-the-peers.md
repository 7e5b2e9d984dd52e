# 1540. Deltas against the peers

**Problem.** [1380](1380-deltas-from-sums-of-slivers.md) measured one database, and only what was sent. Its disk with 7 nights kept missed the target.
`scripts/bench/nightly-bytes` has twelve series and a control, counts both directions, and takes the best of restic and two tunings of borg for each.
It showed a second miss: over all series we sent 0.55 of the best peer's bytes, where the target is 0.5.

## Traffic of nights 1 to 7, over the best peer's

Default settings, on seed 1, **to which the constants were then tuned**. The peers ran on no other seed. The disk did:
[performance.md](../docs/performance.md#bytes-sent-and-stored) has that.

| | Uniform: tar, dump | Skewed | Heavy | Tar of files | Mail | Logs | Clones | Lost cache | Rolled back |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6abab656 | 0.23, 0.23 | 0.40, 0.50 | 0.51, 0.60 | 0.30 | 1.31 | 1.19 | 1.12 | 0.74 | 0.61 |
| A trial: chains of 8 that may weigh as much as their whole leaves | | dump 0.36 | dump 0.33 | | 1.09 | 1.08 | | | |
| 1d53cf87 | 0.22, 0.22 | 0.34, 0.42 | 0.38, 0.47 | 0.28 | 1.14 | 1.22 | 1.16 | 0.51 | 0.42 |

| Change | What it gains by itself | Its price |
|---|---|---|
| Slivers of 256 bytes, not 400 | The heavy dump's night 1, which has no chains yet, sends 2.06 MB for 2.56; the uniform tar's 0.61 for 0.70. | The sums are 5.5% of a stream, not 3.5. |
| A delta must copy a quarter of its leaf, not half | Most of the gain in mail, whose renamed messages share leaves with new ones. Not measured apart. | More dead bytes |
| Chains of 4 links, not 8 | The uniform tar with 7 of 30 nights kept takes 0.55 of whole leaves' disk, for 0.60. Each link is a block in 12 logs. | It sends 9% more over those nights. |
| A chain's deltas may weigh 3/5 of its whole leaves, not half | About one more link for a heavy database | The trial's weight of 1 sends far less. But a test holds one version to twice its size, and even 2/3 gave 2.01. We kept the test. |
| Lineages are read back from the grid | The three nights after a lost cache send 0.75, 0.69 and 0.67 MB, for 3.15, 2.02 and 1.55. | Small reads, once |
| A batch that saves 1 MiB has deltas, whatever its share | For logs, whose tails are just under a quarter of what is new. The trial had half that bound. It came after 1d53cf87, and was not measured. | |

## What went wrong

- *The quarter rule gave deltas to `bench stream`,* which only gains long runs of new data: their edges saved a fifth. That cost 40 more calls a GB, and bases
  for each restore. So where much is new, deltas must save a third (b9b4f346). That rule has not been measured.
- *A leaf that will probably be a delta is not sealed whole,* and has a placeholder for its address. The cache took that for the address. A leaf that then stayed
  whole was sent again on the next night: 8.5 MB of an unchanged GB. No test saw it until an unchanged night was measured.
- *Grouping all leaves by their ids* would keep pointer blocks the same whatever becomes a delta. A sealed disk with a bitmap does not know its ids, and
  gave another tree than a full read. So only plain leaves go by id, and sealed deltas still rewrite a few pointer blocks.

## What is left

- Nearly half of the uniform tar's traffic is pointer blocks. By their encoding, a child of a changed one costs about 200 bytes: it is read, sent back to have its receipt
  derived, and sent a third time with that receipt.
- Mail, logs and clones send more than the best peer. `backup` stores a renamed file again, and the peers use zstd 3 where we use 1.
- While a loss is suspected, each delta is still sent whole. A receipt for it would take reading and writing its whole chain again, at the very time when reads may fail
  or wait, and healing needs the whole form anyway. By estimate it would save three quarters, once.
