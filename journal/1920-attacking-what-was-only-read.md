# 1920. Attacking what had only been read

[1640](1640-reviewing-the-last-mends.md) and [1641](1641-attacking-stripes-parity-and-resuming.md) left some cures untried. Someone who wrote none of them
tried them on real processes, at 501cdfa5. Nothing lost data.

## What broke

All four were in `gridvault job`, which no outsider had run.

| What was done | What happened |
|---|---|
| `run = ["put", "db"]`, with a dump piped into the job | It stored 0 bytes and exited 0, and `overdue` said `done`. |
| `{hostname}` in the key, for `{host}` | It was taken literally, so a fleet would share one key. |
| `stop_after` ended a script whose child cleans up for 2 s | `after` ran before that child had ended. |
| The job's file was replaced while it ran | A second run started beside the first. |

b81a63a7 mended the first three. The fourth stays.

## What held

| Subject | What was tried |
|---|---|
| The heap of sums | 200 nights of four streams, plain and sealed, two on dated keys. Four puts at once; kills; the heap cut, shuffled, zeroed or rolled back, also during a put; a nearly full disk; `ulimit -f`. Each cost only traffic. |
| Lists that spill | 270,000 files, and up to 216 MiB in the temporary file. Directories were moved meanwhile, and its disk filled up. A damaged file gave an error and no version. |
| Lost replies (5dbc684f) | 354 puts lost a reply, and were then cut off for up to 12 s, with epochs of 1 s. Each made one version; 340 exited 0, and 14 said that they were in doubt. |
| Slow sources (84ff86b2) and keyed cuts | 20 streams through a pipe that dribbles and stalls, with sizes at the bounds of a leaf. From a file, the same bytes then stored nothing new. |
| A conversion that is called off ([1711](1711-two-gaps-between-the-parities.md)) | 16 times, and four peers then died. In 8 it had not begun: `forget` took them, and all restored after a restart. In 8 it had: `forget` refused. Neither of 1711's narrow windows is known to have been hit. |
| Old disks (1400) and the sweep | 200 s of kills, rot, old and empty disks, growth and conversions on a grid of 0.1.0. Every block then had 12 fragments, and no file was left over. |
| A full grid that grows (1403) | By 1, 2 and 6 nodes, with a node killed each time. It came to rest 3 s after that one was back. |
| A starved checkpoint (1404) | A budget of 1 KiB/s and three peers dead: the slowest of 995 puts took 0.2 s. |
| Hedges of stripes (1760) | Three holders froze under 16 restores, six times. All ended within 5.2 s, where their limit allows 2. |

1401 needs a disk that is slow only to read, and 1402 only breaks ties. Neither was tried on real processes.

The edit of `a_root_that_expires_after_a_lost_reply_is_in_doubt` (661e341b) is as strict. It still demands the doubt, an epoch later, demands success before that, and demands one version in both cases.

## Plain text

Two grids ran without TLS, and all 222,826 packets were kept. Each marker was random and lay amid noise, so that compression would not hide it. The same work was done
without a secret, with one, and with one that forbids compression: streams, directories (names, links, attributes, small and large files), disks, deltas, unfinished backups, failed
jobs, a lost cache, restores and `sync`. The plain markers of every kind were found on the wire, and no sealed one there, on a disk or in a log.

The cache had no marker at all. The nameless temporary file of a large tree has file names in the clear, and no content. It is on the client.

The outside check searched one grid for one stream. It now also searches the second grid, and for a directory's content and a file's name.

## The fault test's seed 1645

The grid did not hang. The partition outlasted `--rebuild-after 8s`, so three nodes lost their slots in 146 supernodes, and got them back one term at a time. That went on at one or two
planned changes a second, through nine changes of coordinator, and was nearly done when the time ran out. In the last status every supernode had 12 fragments.

But a supernode is `degraded` between two terms, and until its new owner has caught up. So a grid that only rebalances is `degraded` for most of that time. a5ca3d67 has since changed that.

The final reading gives each reader up to 500 roots and 180 s. The record itself was not kept, so it is not known whether only the load made that too little.

## The last changes

| Subject | What was tried | Result |
|---|---|---|
| Hits on deltas, small streams at one home, rationed roll calls | Nine real losses of four peers under 20 series | Every later backup restored, and repeats healed. |
| Rescues and last copies | Four given up; growth and collection; then one returned | All restored, on three grids. |
| A planned move is healthy | A wiped node, amid moves and restarts of the coordinator | No short supernode was called healthy. |
| One home for a small stream | 16 clients put the same 1.1 MB at once, 20 times | **1.33 copies,** against 1.00 before. Not traced. |

The changed fault tests only restore their premises, but for two. A frozen backup of 200 MiB may now succeed, if it restores; at 120 MiB it must still be refused. And the test of a lost
stripe (429a040f) still demands that healing what `verify` names ends the loss, but no longer that some version is named as readable.

## The last runs

| Run | Seed | Commit | Result |
|---|---|---|---|
| Outside check, all phases, 32,401 calls | 1922 | 39159f71 | None broken; `abandon-notice` was not exercised. The crowd's slowest restore took 287 s, of 300. |
| Fault test, 30 minutes, `--busy`, 296 faults | 1923 | 39159f71 | **Failed `Alarms` once.** One status said `unavailable`, with 11 of 18 nodes up and no block lost, while at most three were down. Not traced. |

2b8ce621 and abdea47f changed the product after these runs. Neither run has been repeated in full.
