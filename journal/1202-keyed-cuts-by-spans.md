# 1202. Keyed cuts: one draw for a span

[1151](1151-the-packed-leaf.md) scores every place by AES of a rolling hash, and guessed 1 to 2 CPU s a GB. Built (92fc353f), with
VAES, it took about 3.6 s on a busy machine: more than all the rest of a first night.

| CPU s for 1 GiB | Plain | AES for each byte | A draw for each span |
|---|---|---|---|
| A night without the cache, which only cuts and hashes | 1.0 to 1.2 | 4.7 to 4.8 | 2.1 |
| A first night (the last column also has a faster GCM-SIV, worth 0.4) | 3.0 | 7.3 | 4.6 |

1151 rejected a cheap first stage that picks candidates: whoever learns its key can list the candidates of a guessed file, and
each cut that falls on one confirms the guess by 8 bits. That holds because the cut falls *on* the candidate.

Here the cheap stage, a Gear hash with a secret table, only divides the data into spans of 512 bytes on average. Suppose that
every place had an independent secret score. The best place of a span of *n* bytes would be uniform in it, and its score, while
small, would be distributed as a uniform number divided by *n*. So keyed BLAKE3 draws just those two for each span. Every place is
then about equally likely to win wherever the spans lie, and the argument does not rest on the table staying secret. The published
attacks recover a chunker's key from equations that each cut gives in its rolling hash; a cut here gives none.

It departs from the ideal in these ways, all of use only to somebody who has the table:

| Departure | Size |
|---|---|
| The division is right only to first order. | A weight is off by about a span's share of the range, near 1%. |
| A span counts only if both its ends are seen. | The search reaches 8 mean spans beyond the allowed places, so this matters to fewer than one cut in 3,000. |
| A span has one place, even in other versions. | Two cuts are never in one span. |
| Data with under a few thousand different windows in 60 KiB has few spans or none. | It is cut at 92 KiB, which anybody can see, and finds its cuts again badly after an insertion. Such data compresses to nearly nothing. |

A test gives an observer the spans, and finds cuts as far from their edges as random places are. **This is an argument and one
statistic, not a proof, and no cryptographer has reviewed it.** The rule that lost needs no such argument. With compression, lengths
already let a grid confirm a known file ([1141](1141-attacking-the-packed-leaf.md)), so the cuts matter only for data that does not
compress and for secrets without compression.
