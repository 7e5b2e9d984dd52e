# 1263. Filling a long link

## The aim

Over 100 Mbit/s and 80 ms, with 0.1% of the packets lost, a later night's sync should send at most 1.15 times what the
clients sent, and fill 80% of the link. `scripts/bench/second-site` measures that, from the command's start to its exit. This
kernel has no netem, so the script carries the packets itself, between two TUN devices. Congestion control was BBR; CUBIC
was not measured, and should do far worse with such losses on one connection.

All runs were of development builds, on a machine whose load was between 30 and 190. The two columns were not taken in
turns.

| | Before 4b2b85e0 | At 4b2b85e0 |
|---|---|---|
| First night, 1.6 GB | 86% | 88% |
| Nights of 350 MB, run at the source | 71%, 66%, 72% | 80%, 71%, 81% |
| The same, run at the target | 83%, 86%, 82% | 86%, 89%, 88% |
| Bytes over the clients', in later nights | 1.004 to 1.011 | 1.003 to 1.007 |
| 12,000 small keys | 27 s | 34 s |
| Nothing to do | 1.1 s | 1.1 s |
| 61 MiB at `--limit 2MiB`, which is 30.5 s | 35.5 s | 35.5 s, and 34.4 s at the target |

## What was slow

I blamed the failovers, and was about to enlarge the window. But the link's counter, read four times a second, showed it full
through them, and at 35% for the first nine seconds. Each of the first 18 groups had worked out its share of the link when
it joined the queue, by the cautious pacing of the start, and so asked for all of it. A share is now worked out at the head
of the queue.

## What is left

One night of three at the source misses the aim, at a load of 130; I did not trace it. Before the first block is read, 1.1
to 1.6 s go into handshakes and listings, and the last pointer blocks and the commit follow the last leaf. So a small night
cannot fill the link: nights of deltas, of 44 and 46 MB, took 6.6 and 6.5 s, which is 53% and 57%. They sent 1.000 and 0.996
times the clients' bytes.

With a release build of 6abab656, at a load of about 100, three later nights at the source filled 82, 83 and 83% of the link, and three at the target 89, 87 and 88%.
They sent 1.004 to 1.005 times the clients' bytes, or up to 1.051 in packets. Nothing in `sync` had been changed for that.
