# 2600. A stalled backup did not keep what it had sent

**Found by** `a_later_night_goes_on_with_its_deltas`, which had become an expected failure ([2266](2266-a-resumed-night-can-send-a-fifth-more.md)).

**How it showed.** A source gave 1.6 MB and stalled, and its client was killed 20 s later. The unfinished root held between 1.07 and 1.57 MB.

**Causes.** There were two, and 2266 had guessed the lesser.

- Deltas are written as their batch is taken over, but the frontier learns of them only with their wave. A wave with few whole leaves waited
  for an idle source for ever. So up to 128 MiB of the stream was stored as deltas that no root could name, and the keeper counted them as kept.
- A root was due only once a sixteenth was not kept, or after four minutes. That sixteenth can have a fifth of a night's few whole leaves.

**Fix.** A wave with deltas is passed on once the source has been idle for 5 s, as one with a bundle is. A root is also due once nothing has been
written for 3 s, if it pays for its bytes. Telling the frontier of deltas before their wave was not tried: it needs a second list of blocks, with gaps.

| Seeds 1 to 16, plain and sealed; 1.20 is allowed | New bytes, over a straight night's | Whole leaves |
|---|--:|--:|
| Before | 1.00 to 1.21 | 1.00 to 1.22 |
| After | 1.00 to 1.01 | 1.00 |

**Test.** That one, as it was in 0.2.0. The sum over three seeds is gone.

**Cost.** One more unfinished root for each pause of a backup. A few whole leaves before a pause go by their own hashes, and not in a bundle.
A kill at full speed still loses the wave that is being gathered.
