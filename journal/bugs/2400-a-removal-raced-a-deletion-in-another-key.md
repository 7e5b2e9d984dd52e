# 2400. A removal raced a deletion in another key

**Found by** reading the code ([2103](2103-a-verdict-was-old-when-its-deletion-landed.md)), and by an independent test of the raw
API and of `expire`.

| How it showed | Cause |
|---|---|
| S3, `--replace` or an `rm` of 0.2.0 removed a successor, and the older version then went too | Only today's `rm` asked for tickets to be voided |
| So it did if the successor was not among the newest 1,000 | Only those were named |
| By the code, so it could if a leader was silent for 3 s | Its ticket stayed valid |
| Two versions each went in favour of the other, in 39 of 40 pairs | A displacement voided nothing |
| `expire --together` exited 75 beside `rm` of other keys | Each `rm` voided all the domain's tickets |
| It took 8.4 s, where 0.2.0 took 0.36 s | Each key's deletion looked up each successor |

**Fix.** The successor's leader decides whether tickets must be voided, since every removal passes it.

- The gateway asks each leader once whether its successors stand. The leader remembers for 30 s that they are relied on. It
  voids the tickets before it reports the removal of one, and displaces none before it has.
- A displacement's ticket lapses after 3 s. So `domain set` need only outwait a silent leader. A new leader, which does not know
  what is relied on, voids all tickets once if it removes anything in its first 3.2 s.
- A void ticket is no conflict. The gateway takes another, and checks the successors again.
- One request deletes up to 1,000 versions of any keys, and names all successors. Their names may take 4 MiB, which is some
  50,000. A series that keeps more is refused, and loses nothing.

| Option | Why it lost |
|---|---|
| Void after every deletion | A call to every leader for each of S3's deletions |
| Log what is relied on | Retention would need a write in every supernode, also in a full one |
| Remember domains, and not versions | A busy bucket would starve `expire` in its domain |

`expire --together` was timed once for each size, with development builds and 16 nodes at a load average of about 160. Each thousand
deletions still name all successors, which shows in the last row.

| Kept; deleted | Before | Now |
|---|---|---|
| 1,000; 300 | 30.1 s | 0.7 s |
| 4,000; 1,200 | | 2.7 s |
| 16,000; 4,800 | | 18.5 s |

**What remains.** A deletion that is in a batch has been ordered before the removal. If that batch waits for over 30 s, or
over 3 s while the successor's leader changes too, a listing can show the old version once more before it goes. The result is that of
a deletion that had come first.

**Tests.** Those named `r24_` in `tools/sim/tests/tokens/displacing.rs`.

**Cost.** The first deletion after a failover calls every leader, and waits up to 3.2 s if one is down. The removal of a
version that was relied on waits up to 30 s while any supernode is down. A grid that needs over 3 s for three calls expires nothing
until it is faster. A plain `rm` no longer calls every leader.
