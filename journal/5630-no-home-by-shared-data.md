# 5630. Shared data never chooses the home of a client's own

**Problem.** [Bug 5630](bugs/5630-clients-of-one-image-crowded-a-home.md). A rule of placement must also let healing work a lost tree out again, and let
twins, who write the same data at once, choose the same homes ([2650](bugs/2650-twins-chose-different-homes.md)).

## Own pointer blocks

| Option | Verdict |
|---|---|
| The hash of the first own block | That block may be of the image. |
| The key, and healing uses the version's key | The study's patch. A version that was copied or synced under another key could no longer be healed. |
| A random home | A backup after a total loss would no longer give the same top, which is the cheapest way to heal. |
| One home for each GiB of the stream | Sparse changes of a long stream would take a batch for each GiB. |
| **The key chooses the first home, and each next is a fixed step on** | Built. The top lies at the last home, so healing counts back from the version's address, and needs no key. |

Only blocks of the lowest level fill a home. The number of higher ones depends on their children's homes, so healing could not count those.
Healing tries three rules now, and so a third fewer plans under each. An older client cannot heal the lost pointer blocks of a newer one's tree.

## Bundles

The study's patch gave a bundle a new head only in waves with deltas. That left first nights and small objects crowded: 16 of 24 clients in the new test.
A client that finds a head stored, and the rest missing, has met either shared data or a twin's half-written bundle. It must leave the first and
complete the second.

| To tell them apart | Verdict |
|---|---|
| Announce a hash of the whole bundle | An announcement lasts 2 s, and a slow write longer. |
| Wait for the rest | Every client of the image would wait 0.8 s, and a slow grid takes longer. |
| A head alone counts as a twin's, since a waiting client wrote its heads ahead | Landed first. One shared leaf among own files then drew 13 of 24 clients. |
| **A head is written last, and a waiting client writes whole bundles ahead** | Built. A stored head now means a complete bundle. |

A waiting client writes only the bundles in which nobody else has a part. Two clients cannot wait for each other's heads within one bundle each, since
a head is its bundle's least leaf. A bundle that takes several writes now needs two rounds, and a slow link sends its head at the end.

## What is left

- **Every client asks for a shared block at its one home,** since each needs a receipt. Those are the same few addresses, but a fixed share of the calls: 11% of
  the announcements and 44% of the other queries, when all simulated clients have the image. That is under two calls for each backup at that home.
- **A first night asks the homes of its hits for its own leaves too,** since it cannot know where another client's bundle ends. That is about 110 addresses for each
  client at the image's last home, once. They miss in a filter. To ask for every eighth first would cost a round trip, and leave a smaller fixed share.
- **Blocks that 1870718e has crowded stay** until their data changes. Later nights write nothing there, and read them once
  ([5631](5631-two-batches-and-no-read.md)). Restores and garbage collection still read them.
- Under exact placement a list stays with its last leaf, so that the same data gives the same tree.
