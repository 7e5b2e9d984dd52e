# 3601. A backup is a line of typed stages

**Problem.** At 9d180e52, 22 files of `client/put` imported each other in a circle. All shared `Upload`, which had 20 fields,
and methods in nine files. A leaf had four flags. Its `data` was either its block or plain text that "must not be sent", and
an `expect` on a header was the last guard. Its address could be a placeholder. No part could be timed or replaced alone.

**Decision.** Seven stages, each with its own state and its own output: `scan`, `base`, `encode`, `place`, `tree`, `send` and
`commit`. `scripts/check/imports` fails if one imports a later one, if files form a circle, or if a file adds methods to
another's type, which is how the old circle hid. It fails on the old code.

- **Only `sealer.rs` can make a `Payload`,** and the writer takes no other data. Unsealed text is a `Content`, for which the
  output of `encode` has no field. The guess at whether some bytes are a list or a sealed leaf is gone with the `expect`.
- **A leaf has two enums in place of its flags:** what is known of its block, and what is in memory. One that has not been
  sealed has no address.
- **`client/upload` is all that the stages share:** the session, the receipts and the writer. It lies below them, and not at
  their end, since `base` queries, `encode` writes deltas and `place` writes heads early.
- **`client/heal` and `client/resume` lie beside `put`.** No stage knows them. `line.rs` shows them each batch and each block.
- **A source tells its `Findings` in its stream.** Seven facts had travelled through the progress counters, by three kinds of
  piece and four methods. They now belong to one source, so a second attempt inherits none from the first.

**A backup is no pure line.** The first sketch had no way back, and the code had five. Each is now narrow, and only advice.

| From | To | Now |
|---|---|---|
| The base's index and lists | The scan, to skip sealing and to free data | The trait `Foresight`, which `scan` defines |
| Whether deltas pay | The scan, to skip sealing | One flag that `encode` sets |
| Which leaves were written | The cache's entries | The writer watches a set of hashes |
| How well data compresses | The size of bundles | A figure of the writer |
| The home of the latest deltas | The home of lists | It travels forward, with each run |

| Option | Why not |
|---|---|
| A type for a leaf in each of the first three stages | `base` and healing only refine what is known of a block. Two more copies of each leaf would buy one `expect`. |
| Drop the early freeing of leaves ([139](139-freeing-unchanged-leaves-early.md)) | It saves about 50 MiB, and whether it also saves CPU now needs a quiet machine. It is one variant and one small file. |
| Healing one version as a call of its own | It can come from any kind of source, so each way in would be there twice. It stays an option of a put, and ends in `heal/version.rs` in place of `commit`. |
| Only `place` knows of detours | `base` and the descent must know what they cannot read, and deltas go to the home of their first base before any wave exists. Only `place` moves a block of the tree round a supernode. |

**Wrong guess.** We expected to delete 700 lines. There are about 650 more, counting the three modules that left `put`. Each
stage has its imports, its constructor and its types, and nothing that the old code did was redundant.

## That nothing else changed

The client's tests run on a virtual clock against a fake grid, so a run is repeatable. A temporary patch had each of their 850
grids print a digest of its calls, the addresses that were asked for, written and read, in order, and its roots.

| | Grids with the old digest | Calls | Blocks written | Bytes stored |
|---|--:|--:|--:|--:|
| Before | 850 | 1,033,739 | 831,749 | 458,827,416 |
| After | 832 | 1,033,745 | 831,738 | 458,825,029 |
| After, with two old races put back | 850 | | | |

The two races: a list went to the home of whichever deltas were the latest at that instant, and now goes with those of its own
wave. And the scan learnt one batch later that the gateway had refused to derive receipts. Neither changes a cut or a leaf's hash,
but a pointer block's hash covers the home of its list.

On 12 real nodes, three copies of one empty grid took the same 48 backups: plain and sealed, 4 KB to 96 MiB, from files and from
a command, four nights each. The machine was busy, and time cuts waves short, so the old program ran twice.

| | 9d180e52 | Again | After |
|---|--:|--:|--:|
| Calls to supernodes | 1,114 | 1,076 | 1,076 |
| Bytes sent | 196,181,290 | 196,177,161 | 196,177,277 |
| New bytes | 413,479,989 | 413,479,989 | 413,479,989 |
| Bytes on the disks | 269,435,512 | 269,435,908 | 269,438,740 |
| The client's cache | 23,294,527 | 23,294,578 | 23,292,905 |
| Versions with the first run's address | 48 | 44 | 44 |

The four others are the same series in both. No time or memory was measured.
