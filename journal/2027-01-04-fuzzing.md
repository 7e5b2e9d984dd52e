# Fuzzing all that is read from a port or a disk

## The problem

The simulator sends only what sound processes send, and its rot is stopped by checksums. Nothing had tried a hostile
client's numbers, or bytes that pass a checksum and lie. [docs/testing.md](../docs/testing.md) lists the 12 targets.

## Choices

- **libFuzzer on stable Rust, as one program.** A rustc wrapper instruments our own crates only. Overflow checks are on,
  although a release wraps silently. An allocator refuses more than 512 MiB at once, since without a sanitizer
  libFuzzer does not see memory that is never touched.
- **Seeds are recorded from a simulated grid** at each start, and no corpus is committed: it would not follow the formats.
  Half of all mutations replace one varint by an extreme one.
- **A new grid for each input** of `clients` and `wires`, so that a finding replays. That costs 140 to 240 ms an input.
  Each input has up to 24 calls or 32 changes, and `node`, `map` and `chain` reach much of the same code 50 or more
  times as fast.

## Runs

| Run | Each target | Outcome |
|---|---|---|
| 1, before any fix | 50 s, restarted after each crash | Findings 1 to 7. `grpc` ran 35 inputs: its false gateway had no pulse. |
| 2 and 3, with the fixes of 87ab2e8 | 70 s and 240 s | None |
| 4, at 7963e03 | 255 s, then stopped | Finding 8 |
| 5, at 5611239 with the fix of 8dae1a5 | 840 s | None |

Run 5 had one process for each target on a busy machine, and carried on from the earlier corpora. `registry` was given
a second run of 60 s to pass ten minutes of CPU. Edges are counted in our crates, with the generic code that they
instantiate; those of `config` include one recording of a grid.

| Target | Inputs | Edges | CPU s |
|---|--:|--:|--:|
| `grpc` | 1,569,824 | 8,802 | 658 |
| `clients` | 4,667 | 26,021 | 652 |
| `block` | 18,177,105 | 359 | 655 |
| `tree` | 1,121,699 | 2,089 | 656 |
| `framing` | 17,879,863 | 99 | 650 |
| `node` | 210,905 | 11,670 | 650 |
| `wires` | 2,741 | 37,733 | 658 |
| `disk` | 128,619 | 13,925 | 650 |
| `chain` | 3,158,065 | 6,651 | 652 |
| `map` | 131,010 | 10,924 | 652 |
| `registry` | 152,937 | 1,369 | 633 |
| `config` | 162,995 | 30,407 | 659 |

## Findings

| | Found by | What happened | Fix |
|---|---|---|---|
| 1 | `chain`, `disk` | imbl allocates for as many entries as a checkpoint's map claims: terabytes, and an abort | Read through a `BTreeMap` |
| 2 | `block`, `wires` | A payload's length sized a buffer of 4 GiB | No payload over 1 MiB can be decoded |
| 3 | `node`, `wires` | So did a `Fill`'s length | `Fill` and `Append` check slot and offset |
| 4 | `disk` | A file was read whole, at any length | Logs are read in pieces, and other files up to 384 MiB |
| 5 | `map` | A sum in `status` overflowed. Any client could cause that, with trees of 2^63 bytes in 8 blocks | Sums saturate |
| 6 | `wires` | A put waited for ever, past its timeout, after a receipt for another block | Such a reply is retried |
| 7 | `registry` | The last revision overflowed | It wraps |
| 8 | `disk` | A journal's edit overflowed the count of used bytes | No edit reaches past 1 TiB |

Reading the code beside these gave more, fixed before a target reached them: a stored map that unpacks without bound, a
map whose supernodes do not cover every address once, a `--slots-per-node` in the billions (now at most 256), and a log
whose positions do not rise. All twelve have tests, 13 in all, and each of those fails with the fixes taken out.

Fixed from reading and with no test of their own: counters in the state, the schedule and the map now saturate, and three
loops that would ask again for ever after a short reply (`scatter`, pulling a round's changes, copying a checkpoint) fail.

## What this does not show

- `clients` and `wires` ran only some thousands of inputs, and the coverage of several targets was still rising. `clients`
  did not find number 5 in the 265 inputs that it had before the fix; its grid then began with one supernode, and now has two.
- HTTP/2 itself, etcd's replies, and the options that are plain strings are left to their libraries.
- A checkpoint's frames are bounded only by its file, so a log and a checkpoint forged to agree on a huge length can still
  exhaust memory. Rot cannot do that.
- A peer port trusts its callers. Whoever reaches one can still fence a term or spoil a log.
