# 2204. Scattered bits cost a striped block

**Who found it.** It was a known issue. An independent test on real processes showed that three bits were enough.

**How it showed.** With two nodes down and three flipped bits on two other disks, 10 of 150 backups could not be read, though every byte had nine
good columns.

**Cause.** A block was spliced from two decodings, with one cut.

**Fix.** The parity shows the byte positions at which some column is wrong. Only those are decoded with each choice of corrupt columns. Mixtures are then
tried against the block's digest, likeliest first: a decoding is likely if it blames few columns, and in those a blank sector or a single bit. Flaws
are varied all together, then by runs, by sectors, and one by one (`protocol/erasure/salvage.rs`).

A decoder of syndromes lost: it locates an error only with two spare columns, and the case above has one.

| Ranking | Random stripes with up to ten flaws that lost a block |
|---|--:|
| Any zero byte is cheap to blame | About 3% of 3,000; the padding between blocks misled it |
| Only zeros in a blank sector; otherwise by the number of wrong bits | 3 of 3,000 |
| The same, but one bit against any other number | 0 of 3,000 |

**Test.** `every_block_is_salvaged_while_each_byte_has_enough_good_columns`, which has the first 300 of those.

**Left.** The search is bounded. With only one spare column, each stretch that was overwritten by random bytes multiplies it by the number of corrupt
columns, and it ends after 16,384 tries. A block that is not striped still needs nine fragments that are whole.

**Cost.** None while a stripe has enough good fragments. A block that is really lost can take four searches of up to 256 MiB of hashing each.
