# Fuzzing network and disk input

*2027-01-04*

## The problem

The simulator sends only what sound processes send, and its rot is stopped by checksums. Nothing had tried a hostile
client's numbers, or bytes that pass a checksum and lie. [docs/testing.md](../docs/testing.md) lists the targets.

## Choices

- **libFuzzer on stable Rust, as one program.** A rustc wrapper instruments our own crates only. Overflow checks are on,
  although a release wraps silently. An allocator refuses more than 512 MiB at once, since without a sanitizer libFuzzer
  does not see memory that is never touched.
- **Seeds are recorded from a simulated grid** at each start, and no corpus is committed: it would not follow the
  formats. Half of all mutations replace one varint by an extreme one.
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

Run 5 had one process for each target on a busy machine, and carried on from the earlier corpora. `registry` was given a
second run of 60 s to pass ten minutes of CPU. Edges are counted in our crates, with the generic code that they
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

Fixed from reading and with no test of their own: counters in the state, the schedule and the map now saturate, and
three loops that would ask again for ever after a short reply (`scatter`, pulling a round's changes, copying a
checkpoint) fail.

## Again, with the packed index, amendments, TLS, tokens and S3

The seeds had fallen behind in two ways. The node whose requests they record was the spare of the 13, so no seed of
`chain` had a checkpoint in it; making them now fails unless one loads. And no target sent a request about tokens,
deeds, clocks or trends. The recorded grid now does, `clients` has six more calls, and every kind of request but `Ping`
is in a seed.

| Run | Each target | Outcome |
|---|---|---|
| 6, before f1f0452 was merged | 600 s | `chain` and `tls` failed on their seeds. None in the other 14. |
| 7, at c13524c | 960 s; `chain` and `tls` 600 s and 200 s | `clients` failed. None in the other 15. |
| 8, at bf18d6e | 342 s; `grpc`, `node`, `wires`, `map`, `disk`, `clients` | `clients` failed in the same way |
| 9, at bf18d6e with the change of f178050 | 600 s; `clients` | None, in 7,141 inputs |

All three were faults of the targets, and nothing was found in the system:

- `chain` kept a run while a seed went from one child of a split to the other and back, which no chain does.
- `tls` sent its forged record together with the handshake's last, so rustls refused the handshake. It now waits. A
  review found every assertion kept, but that moment no longer tried. It is now a fourth case, in which only the read
  must fail.
- In `clients`, an administrator revoked the honest client's token, as it may. That client now bears the authority's.

Run 7 follows, with run 9 for `clients`. The machine was busy, and `registry` got less than ten minutes of CPU in it.

| Target | Inputs | Edges | CPU s | Target | Inputs | Edges | CPU s |
|---|--:|--:|--:|---|--:|--:|--:|
| `grpc` | 1,746,449 | 9,039 | 682 | `framing` | 13,178,427 | 114 | 683 |
| `s3` | 2,476,230 | 9,430 | 635 | `node` | 440,470 | 15,302 | 665 |
| `monitor` | 3,428,300 | 1,002 | 681 | `wires` | 4,432 | 48,309 | 687 |
| `clients` | 7,141 | 34,021 | 600 | `disk` | 344,511 | 15,622 | 666 |
| `block` | 13,753,616 | 404 | 690 | `chain` | 2,501,828 | 9,490 | 692 |
| `tree` | 1,204,385 | 2,173 | 687 | `map` | 128,975 | 12,390 | 687 |
| `catalog` | 13,895,906 | 850 | 681 | `registry` | 266,874 | 1,636 | 491 |
| `tls` | 4,214,941 | 1,105 | 724 | `config` | 520,522 | 39,463 | 687 |

At bf18d6e all 98 mutations were caught, four new ones of R13 among them. A first try had failed to build dozens, it
seems because patches that fitted only loosely were taken out again in the wrong place. They must now fit exactly.

## What this does not show

- `clients` and `wires` ran only some thousands of inputs, and the coverage of several targets was still rising.
  `clients` did not find number 5 in the 265 inputs that it had before the fix; its grid then began with one supernode,
  and now has two.
- HTTP/2 itself, etcd's replies, and the options that are plain strings are left to their libraries.
- A checkpoint's frames are bounded only by its file, so a log and a checkpoint forged to agree on a huge length can
  still exhaust memory. Rot cannot do that.
- A peer port trusts its callers. Whoever reaches one can still fence a term or spoil a log.

All 16 targets ran again at 5216fdc, which has the code of 8b60e8b, for 600 s each on an idle machine. None found
anything.

## The last pass

On a busy machine, six targets at a time, each run going on from the last one's corpus. Each got between half a core and
a whole one. The fourth case of `tls` ran for the first time.

| At | Each target | Outcome |
|---|---|---|
| 6a08ddf | 360 s | None |
| Halfway through the pass | 900 s; `wires`, `clients`, `disk`, `node`, `chain`, `map` | None |
| 99f8e49 | 270 s | `s3` ended without a word, after 922,315 inputs. None in the other 15. |
| 0f52014 | 240 s; `wires`, `clients`, `disk`, `node`, `map`, `s3` | None |

The end of `s3` was the rig's fault. A fuzzer has no `main` of Rust's, so SIGPIPE is not ignored, as it is in the
daemons, and a reply to a client that had hung up could end it. Its exit code was not kept, so this is inferred: with
the signal ignored, the same corpus raised it 981 times in 300 s, and found nothing. `scripts/fuzz` now ignores it, and
prints the exit code.
