# 1151. One block format for deltas and secrets: the packed leaf

**This is the design.** [1200](1200-the-packed-leaf-in-the-grid.md) to [1202](1202-keyed-cuts-by-spans.md) say what was built, and overturn its rule for cuts.
Figures marked † are from an offline model of the format, run on databases,
dumps and tars at 128ae735, and not from a grid.

## The problem

A later night of a database or a tar sends 30 to 400 times what `xdelta3` needs, and 1.3 to 4 times what a tuned borg
sends†. And whoever runs a grid can read all that it holds. Both need a leaf whose stored bytes are not its content.
Today the grid checks a leaf by decompressing it, and takes the result's length for its length in the stream. A format
that has been released must be read for ever, so deltas and secrets get one format between them.

What must stay true:

- The grid verifies, repairs and collects with no secret, and no client can put other bytes at another's address.
- Plain whole leaves and pointer blocks keep their bytes and addresses, so old backups are bases for new ones.
- Ranges, `ls`, S3 and a mount find plain offsets from pointer blocks alone.
- A client of 0.1.0 fails on such a version before it writes a byte.

## The format

A *packed leaf* is a block whose data only a client can turn into content, and whose children are its *bases*.

```text
data    = header | body, or for a sealed one: header | nonce (12) | AES-256-GCM-SIV(body) | tag (16)
header  = format (1 byte, 1) | flags (1: sealed, list; other bits 0) | size in the stream (4, little-endian)
body    = id (16) | kind (1) | length of the content (varint) | length of the rest (varint) | rest | zeros
rest    = raw:   the content
          zstd:  one frame
          delta: count (varint) | count x (literals before it, base, offset, length; varints) | one frame of all literals,
                 whose prefix is the copied bytes
```

| | Rule | Why |
|---|---|---|
| Address | As today, over `data` and the children, with the key `gridvault p1` in place of `gridvault v2` | No reader can take a packed leaf for a plain one, whatever a grid tells it |
| On the wire and on disk | A third codec, `Packed`, whose bytes are `data` | The grid picks the hash key by it, and decompresses nothing |
| Size | The header's, at most 1 MiB; `data` has at most 1 MiB too | The bases' sizes do not count |
| Id | Plain: the hash that the content has as a whole leaf. Sealed: BLAKE3 of the content under the id key. The body has its first 16 bytes. | The reader checks what it has decoded, and a plain delta needs no second hash |
| Keys | BLAKE3's `derive_key` of the tenant's secret, one each for ids, nonces, bodies, cuts and roots | None depends on a grid or a domain, so a copy opens anywhere |
| Associated data | The header, and the children as the address hashes them | A grid cannot give a delta other bases, or another size |
| Nonce | The first 12 bytes of keyed BLAKE3 over the associated data's length, that data, and the body | Equal leaves of one secret are one block. A nonce that repeats costs GCM-SIV nothing but that equality. |
| Zeros | A sealed body is padded to a Padmé length; a plain one has none. A reader refuses any other byte there. | 2.2 to 2.5% of the space† |

**Heights.** A child's height is one byte under its parent's hash, and in its receipt.

| Block | Height | Its parent counts it as |
|---|---|---|
| A plain whole leaf | 0 | 0 |
| A packed leaf | 128 + its depth: 0 without bases, else one more than its deepest base | 0 |
| A pointer block | Its level, 1 to 32, plus 64 if a delta lies beneath it | Its level |

The grid computes all of these from receipts, so they are no client's word. It refuses a depth over 8, over 16 bases, a
base that is no leaf or has the size 0, and a list with bases. To garbage collection a delta is a block with children: once
condemned it is missing (R15). A path from a root then has up to 41 blocks, which a round's levels must allow.

**A reader** refuses a leaf that needs over 32 distinct blocks, itself included; more copies than a sixteenth of its
length; a copy that leaves its base; content of another length than the header's; a wrong id; and, in a sealed version,
any leaf or base that is not sealed. So one leaf costs at most 32 reads and 64 MiB, whoever wrote it. The grid cannot check
the 32 without reading, and need not: a client that breaks the rule spoils only its own version.

**Lists.** A sealed leaf's address says nothing of its content, so a later night without its cache could not tell what is
unchanged without compressing and sealing all of it. A pointer block over packed leaves may therefore have a last child
of size 0, a packed *list* with the 32-byte ids of its siblings. No restore reads it, and a version whose lists are lost
restores whole. Ids are their writer's word: a client believes only its cache, or lists of a version that its own token wrote.

**Roots.** A sealed version's root has a MAC of its key, salt, top, size, kind, completeness, payload, start and random id.
The top is a Merkle hash, so that covers every block, and pointer blocks need no seal.

**Cuts.** The grid sees each leaf's plain length, so the cuts of a sealed stream must tell nothing without the secret. A
leaf ends where `AES(cut key, P(the last 64 bytes))` is least, among the places from 32 to 96 KiB; P is a rolling
polynomial hash with a secret key. The last of equal values wins. That is one AES block for each byte of *new* data, by
estimate 1 to 2 CPU s a GB. Unchanged data pays nothing, since its cuts are predicted from the base and confirmed by id.
A sealed directory pads each large file with zeros to a Padmé length, or its leaves would add up to its exact size.

## What lost, and why

| Option | Why not |
|---|---|
| Name a block by a keyed hash of its content, as borg, Kopia and Proxmox Backup Server do | The grid cannot check such a name, so one broken client could file rubbish under a name that all others need. The price of naming the sealed bytes is that healing needs zstd to give the same bytes again; a test must pin that. |
| Smaller leaves, of 8 KiB | 0.52 of today's bytes sent, against 0.13 for deltas, and 3.5 times the index† |
| Deltas by zstd with the old leaf as its prefix | 0.07 of today's bytes†, but the client must keep or fetch last night's data. A later `kind` can add it. |
| Chains without a bound | 0.10 against 0.13, and a restore reads 6.4 blocks a leaf after 30 nights against 3.4† |
| Ids and plain sizes as data of the pointer blocks | Pointer blocks lie in the logs and cannot be lost as fragments can. With data, following a base would cost nine reads for each 3.5 MiB. |
| Hide the plain lengths in sealed pointer blocks | The same price, and `ls`, ranges and S3 would all need the secret or a second size |
| Say "has deltas" only in the root | A plain stream whose first delta lies late would have a client of 0.1.0 write good bytes and then fail, and an old `backup` could splice a delta into a root that does not say so. With the 64 in the height, that client stops at the top block, since it refuses any child of height 32 or more. `--whole` also learns from it which subtrees it may reuse unread. |
| A secret multiplier in today's hash of 4 bytes, or even AES of those 4 bytes | Text has few different 4-byte windows. Each cut in known data shows one that beats 65,000 others, so a few hundred cuts rank the winners, and those predict the cuts of unknown text. The window must be wide, however strong the function. |
| A cheap public hash that picks candidates, and AES only among those | 256 times cheaper, but anybody can then compute the candidates of a guessed file, and each length that falls on one confirms the guess by 8 bits. A weakly keyed first stage is the same once its key is recovered. |

## What a grid still learns

Keys, the times and total sizes of versions, each leaf's plain length, its compressed length to within the padding, which
leaves are equal under one secret, and where and how much a stream has changed. A stream of under 32 KiB shows its exact
length. Somebody who can both write into a tenant's data and watch the grid learns from compressed lengths, as with any
compression before encryption. A header's size is the writer's word, so quotas must count stored bytes.

## What the review changed

[1141](1141-attacking-the-packed-leaf.md) attacked all of the above. Where this section differs from it, this section holds.

| Finding | Decision |
|---|---|
| With plain lengths in view, a grid confirms any known file that compresses, with no key: it cuts its guess where it sees cuts, and compares compressed lengths. Two leaves picked one file of 40. | My claim for keyed cuts was too wide. `security.md` must state this leak. A secret gets a `raw` setting, with no compression and no deltas, for tenants who must hide which files they have. Keyed cuts stay, since that setting is worthless without them, and data that does not compress needs them by default. Their cost must be measured against the 20% that a secret may add. |
| Zeros that pad a file compress away. Every root shows its exact size. | No padding of files. Both leaks are stated. |
| P had no field, and periodic data is cut alike under any key. | P is over GF(2⁶⁴). The layout of empty space is a stated leak. |
| 0.1.0 ignores `secret =`, and would upload plain text. | A domain that requires a secret refuses plain leaves and the queries of a client that has not declared one, not only roots. A sealing client never asks for a plain address. |
| An unsealed packed leaf without bases, or a list over plain leaves, escapes the 64. | The grid refuses both. |
| 0.1.0 calls a sound packed version broken. | The gateway gives such a root only to a client that says that it reads them, and tells others to upgrade. |
| Some 30 places compare a height with a number, and the commit check must follow bases. | The first step of the work makes a height a type, with separate questions for "is a piece of the stream" and "has children". |
| A leaf of one byte could need 31 MiB. | A reader refuses a leaf whose needed blocks hold over 64 times its size, or 1 MiB if that is more; a delta has at least 4 KiB. It applies the grid's rule for zstd frames too. |
| A lost list would count as a lost block. | The commit check and the count of losses skip lists. A list is exempt from the rule on lengths, and refused as a piece of the stream. |
| A false list gives wrong bytes without an error. | A sealed base's MAC is checked before its lists are believed. |
| The sealed start would be the grid's word, and the payload lies open. | The payload is sealed, but for its marks, and holds the client's own clock, which is the time that a reader prints. |
| `has_deltas` is the writer's word. | The grid sets it from the top's receipt. |
