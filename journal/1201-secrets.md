# 1201. Secrets in the client

[1151](1151-the-packed-leaf.md) has the design, and [secrets.md](../docs/secrets.md) the formats as built.

## When does a leaf get its address?

A sealed leaf's address is known only by sealing it, or by looking its id up.

| Option | Verdict |
|---|---|
| Carry ids through segments, anchors and the search of the base, and seal what is left | The search reads 128 times the lost bytes of the base. It would need lists, at nine fragment reads each, and every stage would have two kinds of name. |
| **Settle the address in the job that hashes:** from the cache, else from a list, else by sealing | Chosen. Sealing is deterministic, so a missed lookup costs CPU and nothing else. All later stages see only addresses, as before. |

Its price is one more state: a *borrowed* leaf has an address, but still holds plain text. It is sealed if the base gives no
receipt for it, and the one function that makes blocks stops the process rather than send data without a sealed header.

## Cost

CPU seconds of the client for 1 GiB that compresses by half, on a local grid. The machine was overloaded, so only ratios count.
Plain and sealed runs alternated.

| Night | Plain | Sealed | Added |
|---|---|---|---|
| First | 2.97 | 4.60 | 55%, and 2.6% more bytes |
| Unchanged | 0.78 to 0.80 | 0.70 to 0.81 | None |
| 160 pages changed, 1.5% of the leaves | 0.84 to 0.93 | 0.89 to 0.99 | 6 to 15% |
| 4,000 pages changed, 30% of the leaves | 1.61 to 1.77 | 2.29 to 2.35 | 29 to 46% |
| Unchanged, without the cache | 1.03 to 1.05 | 2.06 to 2.07 | 99% |
| A restore | 1.44 | 1.82 | 26% |

So the aim of 20% is met for light change, and missed for heavy change and for a night without the cache. That night seals
nothing, but must find every cut again. Predicting cuts from the base's lists was not built. A leaf's own id does not show that
its cut is the true one, which depends on up to 64 KiB after it, and a job that starts in the middle of a file must first find a
true cut. [1202](1202-keyed-cuts-by-spans.md) made the cuts cheaper instead, which also helps the nights with much new data.

## Where it differs from the design

| | Why |
|---|---|
| The MAC leaves out the version's id. | The id is a hash of the request and its token. No reader decides anything by it. |
| Ids have 30 bytes. | A plain leaf's id is then just the hash in its address. |
| The nonce hashes the message first, and the associated data last. | BLAKE3 is fastest on aligned input. |
| A domain that requires a secret refuses an old client's first call, and tells a new one before it sends. | Refusing the write is too late for the wire. The gateway refuses that too. |
| A plain backup after a sealed one only warns. | A refusal would let anybody who may append to a key stop its backups. `--require-secret` is the refusal. |
| `verify` without the secret checks the blocks, and says so. | A provider must be able to name broken versions. |

## What the tests caught

- An empty range reads no block, so a forged root of size 0 would have passed for an empty backup. A download now fails first.
- An empty sealed stream was given its id for an address.
- Random nights: rewriting a pointer block during a suspected loss left its list out, so the grid refused its hash.
- A passphrase without a secret stored plain text without a word.
