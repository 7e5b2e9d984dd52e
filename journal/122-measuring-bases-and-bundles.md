# Measuring bases and bundles on an idle machine

*2027-01-05*

## The problem

Bases, bundles, admission control and the removal of the beat had been judged on a busy machine, where rates say
nothing. So we ran 5139007 and the new code in turns on an idle one, each run on a fresh local grid of 16 nodes:

```sh
gridvault bench small --clients 8 --duration 3s      # and with 64 clients
gridvault bench night --nights 6 --keep 9            # 4 nights in the first series
gridvault bench night --clients 8 --size 8GiB --nights 4 --keep 9    # 3 in the first; also with --dated-keys
gridvault bench first-night
gridvault bench one-stream --size 2GiB
```

## Later nights had become slower

The first series was at ea409f1. Eight large streams went at 4301 (4166) MB/s, against 6047 (5641), while a lone stream
had lost nothing. Clients that shared an update had announced all their probes, and each then waited 775 ms for leaves
that the other put in a bundle at another home, or for a client that was itself waiting.

These are later nights of 16 clients with 3 GiB: the median (worst) of three runs. The halves ran on different machines,
of which the first was busy, so compare only within a half.

| | MB/s | Nights over 1.2 s |
|---|---|---|
| All probes are announced | 2140 (2042) | 15 of 18 |
| And the wait is shorter the fewer blocks are awaited | 3626 (2972) | 0 of 18 |
| And nobody waits, which sends 11% more bytes than the row above | 3796 (3555) | 0 of 18 |
| Only a bundle's least hash is announced (d0ba6a8, kept) | 4306 (3231) | 2 of 27 |
| And of two that wait for each other, the lesser hash gives up after 175 ms | 4582 (4402) | 2 of 27 |

The kept design removes the cause, where a shorter wait only hides it. Two clients that have each announced one bundle
of a wave can still wait for each other. The tie-break always ran second, on a warmer machine, and left as many slow
nights, so it was not kept.

## What is still worse

These are from the second series, at 2018640. [performance.md](1154-performance-up-to-0.1.0.md#before-and-after-bases-and-bundles)
has a later one, at 182b6408.

- Later nights cost the clients a tenth more CPU.
- With 64 small streams they cost the grid a fifth more, by the medians. The removal of the beat is a suspect, which we
  did not test apart.
- A lone stream's later night was 8% slower in the second series, and no slower in the first.
- Small backups of 64 clients had a slower tail: 46 ms against 43, and in the first series 60 against 48. Their top rate
  was 4% and 1% lower. With 8 clients the top rate was 1% higher and 6% lower, and the tail the same.
