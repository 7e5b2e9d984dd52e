# Rare stalls, found by simulating 50,000 seeds at a time

*2027-01-05*

## The problem

The simulator had just learnt new faults: old and empty registries, swapped and copied disks, bad sectors, and outages
beyond the redundancy. A few thousand seeds passed. We wanted 50,000 fresh ones to pass, and **no such run has yet.**

## The runs

Each is `gridvault-sim --seeds`, spread over many machines.

| Commit | Seeds | From | Failed | Causes |
|---|--:|--:|--:|---|
| 49d37c6 | 50,016 | 10,000,000 | 15 | Supernodes that nobody led after a forced rebuild of the map, or whose new members had no map. A status that said "settled" while promises were outstanding. |
| With those mended | 100,000 | 10,000,000 | 2 | A full disk that was never measured again. A disk that had joined a dropped term, and could not be fenced. |
| 8ffa820 | 50,000 | 20,000,000 | 3 | The log of a dropped split, and a corrupt promise, were never swept. The oracle did not find a round under another registry's splits. |
| a2fc028 | 50,400 | 30,000,000 | 7 | Two were a bug in the history checker. Five are below. |
| 15d4f7e6 | 41,436 | 40,000,000 | 625 or more | Nearly all from the simulator's new model of connections, in which a call that nobody polled blocked the others. Three still fail at b778fe5a. One was a second grid, formed from new nodes when the registry was lost (mended in bda90493). |
| b778fe5a | 20,628 | 50,000,000 | 2 | See "The seeds that were left". |
| e43f0f63 | 56,000 | 60,000,000 | 2 | A drain that was called done too early, and batches behind a checkpoint. |
| 82fa37ba | 56,000 | 61,000,000 | 1 | Splits that each copied a long log. |
| dfd5f718, with ff0fc402 | 50,400 | 62,000,000 | 1 | A block called lost while its fragments were in journals that could not be replayed. |
| c2223ac5, with ff0fc402 and 39a814cf | 50,400 | 63,000,000 | 1 | Files that a disk never asked about again. |
| 182b6408 | 50,404 | 70,000,000 | 2 | See "Still open". |
| 182b6408 | 8,000 | 71,000,000 | 1 | The same. |

The checker left out every unanswered write that nobody had seen, unless the history had a refusal. But such a write can
also explain an ambiguous key. Seeds 30004718 and 30048441 now pass, with the trace hashes that they failed with.

## The last five

In each of these the grid stopped making progress. None reported a lost block or a wrong answer. The seeds are for
a2fc028. Each cause now has a scenario, which failed before its cure.

| Seed | What happened | The cure |
|---|---|---|
| 30004394, 30034621 | Two rebuilds of the map ran at once. The slow one overwrote the later one's map. It checked for that afterwards, but the nodes that could have told it were down. | A rebuild swaps against the revision that it read before the nodes promised. The check afterwards is gone. |
| 30007431 | A sector went bad under a promise, between the check of the disk's identity and the loading of the log. The disk then worked, but its promise was unknown, and a grid of 12 nodes could not write. | The promises are read once, for both uses. Only a failed disk has an unknown one, so the sweep's branch for those is gone. |
| 30011144 | A rebuilt map brought back a handover whose next term had been fenced. Those disks answered a fence of the term before, but refused to adopt its end. | A term that is being handed over counts as named by the map, for adopting as for fencing. |
| 30007705 | Writes waited 60 s for a checkpoint. One of its messages had vanished in a partition of 95 ms, and its timeout is 90 s. A lost request to fill a container would have done the same. | A leader repeats a maintenance request every 10 s. An owner that is still at work refuses the copy. |

A shorter timeout would not do for the last: a request may rightly wait that long for its budget. Nor would pings, which
the peer answered.

We also wanted to be rid of the 6 s that a coordinator waits before it finishes an abandoned rebuild. It stays. An
operator's rebuild into another registry looks the same as an abandoned one until its map arrives. A coordinator that
did not wait could win that race, and take the nodes back to the registry that the operator meant to leave. No promise
rests on the wait.

## The seeds that were left

The runs at 15d4f7e6 and b778fe5a were cut off by their time, so they leave out the slowest seeds. Seeds 40000686,
40039704, 40039755, 50003868 and 50007022 still failed at b778fe5a.
[125](125-what-the-last-rare-seeds-showed.md) has their causes and cures, and those of the later runs.

## Still open

These seeds fail at 182b6408. None lost data within the promises, or gave wrong bytes.

| Seed | What happens |
|---|---|
| 70011728 | **Restores time out with 3 of 12 nodes down,** which the checker counts against P1. About 400 run at once on nodes that are short of CPU. Calls fail after 5 s and are repeated, nearly all with a hedge, and the last restores give up after 60 s. Reads have no admission control, which we take for the cause. Their error also speaks of writing. Since mended: see [215](bugs/215-many-restores-collapse.md). |
| 70014378 | A drain does not finish. The grid stays degraded, with two unconfirmed blocks, a suspected loss and one planned move. Since mended: see [177](bugs/177-repair-refills-in-a-loop.md). |
| 71002006 | After a disaster, a backup of an older version's data does not heal that version. It passes if the backup names that version as its base, which the guide requires under grouped placement. The checker does so only in runs with nights, and we suspect that shorter streams are now bundled too. It is unchanged. |

The following lose no data either. Each needs more than three failures, or another program on the disks.

- **`lost_blocks` counts too many.** For a container that is out of reach it takes all the blocks, though pointer blocks
  need no fragments. One run said 156 for 115 leaves. `blocks_that_only_their_leader_cannot_reach_are_not_lost_until_their_holders_die`
  expects the exact number, and passes only because its pointer blocks lie apart. The cure is for a container's totals
  to count its blocks without data, which changes the checkpoint.
- **A block that was never acknowledged can be called lost,** if more than three holders have been given up and one of
  them left before the block was written ([136](136-fair-shares-for-a-lone-client.md)).
- **A replay needs free space** ([152](152-an-attack-on-the-changes-since-ae097b90.md)). It always did after a power
  cut, and since appends wait in memory it does after any restart. A file system that another program has filled thus
  keeps its disk from being read.

## Wrong guesses

- **That a clean run of a few thousand seeds meant much.** After the first large run, the failures were rarer than one
  in 5,000.
- **That fewer failures on the same seeds meant that few were left.** Each new range of seeds found new causes.
- **That 30007705 was about tiny limits and frequent rounds.** Those only made a lost message visible within a minute.
