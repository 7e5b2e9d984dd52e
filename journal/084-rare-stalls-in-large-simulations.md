# Rare stalls, found by simulating 50,000 seeds at a time

*2027-01-05*

## The problem

The simulator had just learnt new faults: old and empty registries, swapped and copied disks, bad sectors, and outages
beyond the redundancy. A few thousand seeds passed. We wanted 50,000 fresh ones to pass, and **they do not yet.**

## The runs

Each is `gridvault-sim --seeds`, spread over many machines.

| Commit | Seeds | From | Failed | Causes |
|---|--:|--:|--:|---|
| 49d37c6 | 50,016 | 10,000,000 | 15 | Supernodes that nobody led after a forced rebuild of the map, or whose new members had no map. A status that said "settled" while promises were outstanding. |
| With those mended | 100,000 | 10,000,000 | 2 | A full disk that was never measured again. A disk that had joined a dropped term, and could not be fenced. |
| 8ffa820 | 50,000 | 20,000,000 | 3 | The log of a dropped split, and a corrupt promise, were never swept. The oracle did not find a round under another registry's splits. |
| a2fc028 | 50,400 | 30,000,000 | 7 | Two were a bug in the history checker. Five are open. |

The checker left out every unanswered write that nobody had seen, unless the history had a refusal. But such a write can
also explain an ambiguous key. Seeds 30004718 and 30048441 now pass, with the trace hashes that they failed with.

## Still open

In each of these the grid stops making progress. None reported a lost block or a wrong answer. The seeds are
for a2fc028.

| Seed | What happens | A likely cure, not yet tried |
|---|---|---|
| 30004394, 30034621 | Two rebuilds of the map run at once. The slow one overwrites the later one's map, and the status asks for another rebuild. | Swap against the revision that was read before the prepare phase. |
| 30007431 | A sector goes bad under a promise, between the check of the disk's identity and the loading of the log. The disk then works, but its promise is unknown, and a grid of 12 nodes cannot write. | Give the disk a new id, as when the sector is found earlier. The sweep's branch for unknown promises, which has no test, could then go. |
| 30011144 | A rebuilt map brings back the term before a handover. Disks that were fenced for the later term cannot adopt its closing batch. | None yet. |
| 30007705 | With tiny limits and frequent rounds, writes wait for checkpoints for 60 s. | None yet. |

## Wrong guesses

- **That a clean run of a few thousand seeds meant much.** After the first large run, the failures were rarer than one
  in 5,000.
- **That fewer failures on the same seeds meant that few were left.** Each new range of seeds found new causes.

We left the five open, rather than change the protocols after the last check from outside. Three of them are in the
rebuilding of the map, which is where to look first.
