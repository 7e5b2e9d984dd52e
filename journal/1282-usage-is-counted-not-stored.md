# 1282. Usage is counted, and not stored

## The problem

A provider could bill only by logical bytes, which in one trial were 13 times what was stored.

## Where the sums live

| Option | Verdict |
|---|---|
| Rows in the checkpoint | Loading costs nothing more, but old checkpoints need a second path that counts, and a wrong sum would outlive every restart. |
| Counted as a checkpoint is loaded, then kept running | Chosen. There is no format to change. Loading decodes each entry once, on the threads that load it; that cost has not been measured. |

The first version forgot to clear the roots' sums at a split. The scenario caught it, and so did 13 of 40 random runs, which
compare the usage with a listing at their end.

## How they reach the coordinator

| Option | Verdict |
|---|---|
| In each heartbeat's report | That report also answers every status, and differences need an acknowledgement. |
| `domain list` asks every leader | Domains times supernodes for each call, and quotas would still need another way. |
| The coordinator asks a leader whose heartbeat shows that its chain has moved, and gets the totals of the domains that have changed | Chosen. An idle grid sends nothing. With 100 domains, one backup costs under 200 bytes. |

A parent's account counts until all its children have reported, so a split neither doubles nor halves a figure. An *exact*
answer waits for the next heartbeats, and then for the news up to the positions that they show.
