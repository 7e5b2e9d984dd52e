# 1520. A domain can choose 8+4

## The problem

Four nodes that fail at once lose a supernode of a 240-node grid in 1.5% of cases, and one lost supernode breaks most large
backups. By the same model, 8+4 is some 70 times safer in a power cut that kills 1% of the disks, for an eighth more disk.
The constant `QUORUM` stood both for the peers that end a term and for the fragments that a block needs. Only the second changes.

## Where the parity is kept

| Option | Why, or why not |
|---|---|
| In the domain's settings alone | After a change, a new version is still mostly old blocks. |
| In each container | A leader has one open container, and a batch goes into one. Two tenants with different choices would close it at every batch. |
| **In each payload** | Chosen. It is a bit of the byte that held the codec, and two more bytes in the index entry of an 8+4 block. 9+3 blocks are stored as before. |

The checksum's seed includes the parity, since a block of up to 8 bytes has columns of one width either way.

## What a survey knows without reading the index

A count of 8+4 blocks for each container would have to be stored in checkpoints, or counted for each entry whenever a leader
loads its state. It is not needed. The domains' usage already sums each block's bytes, and now sums those with 8+4 too. That
tells the least parity in a supernode, and the first pass of a survey assumes it of every block. The second pass, which reads the
index only after a shortage, is exact. The cost is that the margin of a mixed supernode can be one too low.

## What mixed containers cost

Repair fills a file from its start, and stops at the first block that it cannot decode, so that a file's length says what it
holds. With four disks gone, one lost 9+3 block would thus keep all later 8+4 blocks at eight fragments for good. Holes in files
would have been a new state for every reader of an inventory. Instead those blocks are *evacuated*: an ordinary rewrite moves them
into a new container. Until then writers are told that they are missing, which costs an upload.

## What still goes by nine

- Terms, lookups and roll calls. A supernode whose containers have eight fragments fails roll calls, and its leader vouches for
  each block on the word of those eight and of nine owners. Insisting on nine holders would stop backups for the whole of the
  critical repair, though a supernode that had really lost those blocks would take them.
- The urgency of repair. A container with nine fragments is critical with either parity: who chose 8+4 wants the margin.
- The release of last copies (R20).

## Conversion

| Who codes the blocks anew | Bytes on the network for each byte converted |
|---|--:|
| Each owner, as in a repair | 12 |
| **The leader, which sends each owner its row with the request to fill** | 2.5 |
| The leader, as an ordinary write followed by `Healed` | 2.5 |

Those are computed, not measured. The last option needs no new record. But a write touches its blocks, so it would keep garbage
alive, could bring back a block that was killed meanwhile, and is refused by a full disk.

Conversion goes after all repair and compaction, and pauses for `gc` and for a scrub that was asked for: both would otherwise wait
for weeks. It does not make blocks larger on a disk with under 5% to spare, or one command could stop all backups. Finding the
containers takes one more pass over the index for each survey, but only while the sums say that something is left.

Conversion changes every index entry, so checkpoints have stale ones for a while. On simulated disks of 1 MiB, a full grid that went
back to 9+3 freed a ninth of its fragments and stayed full until `gc`.

Two races needed care. A survey from before the change of the setting must not let the grid seem settled. And while blocks go back
to 9+3 the margin must count nine, since the first record can be in the logs before any report has it.
