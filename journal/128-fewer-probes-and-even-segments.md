# Fewer probes, and segments of an even size

*2027-01-05*

This partly overturns [108](108-which-leaves-are-bundled.md).

## The problem

On 24 nodes a database made a sixth to an eighth of the calls of 5139007, where a tenth was wanted. A first night made
1,400 calls a GB. And cloned images took 1.100 times the space, which is the limit itself, on the traces that the policy
had been tuned on.

## How we measured

The earlier model of the client had left out a timer, and misled us. So this time the model is the client: the real
pipeline runs in virtual time on a trace's leaves, against a map of blocks that counts calls (0769338b). It gave 585
calls a GB for a database and 1.08 for the images, where real grids had given 528 and 1.10 on other seeds. We tuned on
one new set of traces, and took the [final figures](1981-performance-before-0.2.0.md#exact-and-grouped-placement) from another.

Of a database's 648 calls a GB on 256 supernodes, 269 were probes, 132 announcements, 131 writes of leaves, 41 tickets,
37 writes of pointer blocks and 31 reads of the base. So a bundle took six calls, of which three hardly ever found
anything.

## Options

Calls are a GB on 32 supernodes, for the folders of the two databases. Space is the mean of four to eight salts against
exact placement, with the clones in a new order each night. One salt differs from the next by up to 0.03, and the rows'
yardsticks by up to 0.01.

| | Calls: random rows | newest rows | Space: images | roots |
|---|--:|--:|--:|--:|
| Before | 614 | 270 | 1.090 | 1.075 |
| A whole wave is one bundle (0769338b) | 340 | 194 | 1.142 | 1.115 |
| And all changed pointer blocks share a home | 335 | 176 | 1.159 | 1.157 |
| Whole waves only after 128 leaves have found nothing | 336 | 231 | 1.100 | 1.105 |
| And a stream remembers from night to night that it has found nothing | 301 | 187 | 1.100 | 1.112 |
| Bundles as before, with one probe after 128 leaves have found nothing | 403 | 239 | 1.091 | 1.077 |
| 16 probes a wave until then, and a hit spills its whole wave (f4e147e1) | 370 | 231 | 1.078 | 1.081 |
| And leaders note where each probed leaf went (f4e147e1) | | | 1.059 | 1.067 |
| 16 probes, spilling by distance, and bundles by density (74b2648a; **kept**, e1121807) | 367 | 234 | 1.074 | 1.083 |
| And segments of 40 leaves and 56 on average (**kept**, 4a7ba545) | | | | 1.060 |

- **Larger bundles cost space,** most of all when clones write at once (1.12 to 1.21): clients agree on where a segment
  ends, but not on where a wave does. Fewer probes cost next to nothing, since aligned bundles have the same heads.
- **Notes** give a bundle more ways in than its head, which is what limits the space: even with every leaf probed, the
  images took 1.066. But they need a new answer in the API, and memory in leaders that a failover loses.
- **Density.** A wave needed 64 new leaves to be bundled, so a stream under about 60 MB never was. Now one new leaf in
  32 is enough, from 16. With 64 small streams on 256 supernodes, writes of leaves fell from 488 to 144 a GB.
- **The database whose newest rows change** stays above a tenth, which would be 153. Its backup has only about 45 calls
  to spend, and the base, the pointer blocks, the root and the first wave's probes take most of them. Not even the
  stream that remembers got there, and it would hide the first clone's small updates in bundles.

## The miss, and where the margin came from

With e1121807, the final file systems took **1.118** on a real grid, in turn. Their leaves took only 1.067: the rest was
pointer blocks, which all 12 peers store whole, and which are an eighth of a fleet's space. A segment had 16 to 192
leaves. A change is likeliest to fall in a large one, and if a file that changes every night does, every clone stores
that block again every night. The salt decides whether it does.

| A segment has at least; on average | Space: images at once | roots (worst of 7) | Calls: a dump | a first night |
|---|--:|--:|--:|--:|
| 16; 64 | 1.066 | 1.083 (1.120) | 432 | 794 |
| 32; 64 | 1.045 | 1.076 (1.098) | 410 | 807 |
| 48; 64 | 1.051 | 1.072 (1.092) | 407 | 717 |
| **40; 56** | 1.039 | 1.060 (1.089) | 421 | 763 |
| 32; 48 | 1.027 | 1.053 (1.075) | 449 | 841 |

The last row leaves the dump no margin for its 456 calls. The price of even segments is that cuts take longer to fall
back into step after an insertion. With that and the smaller mean, `night` makes 6% more calls.

## Two clients that waited for each other

Each had announced one bundle of a wave, and waited 775 ms for the other's. A client that is told to expect a leaf will
spill the leaves around it anyway, and a head goes to its own home whether it spills or not. So it now writes its heads
before it waits, and no timer or tie-break is needed. It also follows its hits first, and waits for nothing that it has
found elsewhere. A client still waits the 775 ms if the other has died, or has found the head in a third one's bundle.

## Wrong guesses

- **That 18 clones at once could hang.** A replay had printed nothing in five minutes. It reads 200 GB, prints its row at
  the end, and took five and a half minutes on a machine as busy, at 16 to 32 s a night.
- **That more probes would buy the margin.** Twice as many gained 0.007.

## Left

- A ticket is a call of its own to the leader that the head's announcement has just reached.
- Pointer blocks do not ride with their bundle. They are one call in ten, and that would change R1.
- A part of an S3 upload still makes about 34 calls ([094](094-bases-for-directories-and-s3.md)).
- A put without a base finds a bundle only if it has the bundle's head.
