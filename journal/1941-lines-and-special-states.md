# 1941. Shipped lines and special states, at 0.1.0 and before 0.2.0

The review of 128ae735 found that each fix had added a state, and that none had taken one away. This entry counts again.

**Method.** Lines are those of `crates/*/src`, without `tests.rs`, `tests/` and `#[cfg(test)]` modules. That gives 66,773 for
128ae735, where the review has 66,800 and [1320](1320-one-life-cycle-for-a-disk.md) 66,702. States are counted by reading. The
counts up to bb9195d8 are those of [1080](bugs/1080-one-answer-to-can-this-be-read.md) and 1320. From there on, only the
new files and the changed enums and flags of the store, the mounts, the detector, the map and `health` were looked at.

| | 128ae735 | bb9195d8 | 259f3494 |
|---|--:|--:|--:|
| Shipped lines | 66,773 | 85,550 | 93,722 |
| `client` | 6,887 | 10,081 | 12,082 |
| `protocol` | 11,626 | 14,867 | 16,503 |
| `gridvault` | 6,792 | 9,433 | 10,192 |
| `node` | 18,044 | 19,937 | 21,367 |
| of which `store` and `mounts` | 3,479 | 4,022 | 4,041 |
| `directory` | 3,534 | 5,435 | 6,457 |
| Special states of a disk | 32 | 31 | 31 |
| Special states of a block | 16 | 15 | 17 |
| `invariant!` | 8 | 24 | 28 |

A block has two new states: *unconverted*, when it lacks its domain's parity; and *readable in a lost stripe*
([1500](1500-compaction-makes-stripes.md)). Being striped, coded 8+4, sealed or a delta is a form, and is not counted.

So the product has 40% more lines, mostly for features, and as many special states as before. The aim of fewer is missed. What
has changed is where they are decided: a disk's mode in `store/life.rs`, and a block's health in `protocol/health`.

**The review's other points,** checked against the code:

| Point | At 259f3494 |
|---|---|
| One queue for reads and writes | Holds: `node/admission/queue.rs`, under two policies |
| No default bodies in `BlockApi` | Holds |
| No code only for old programs | Holds. The fallback for `Unimplemented` and the status's defaults are gone. The marks in a root's metadata stay, as documented API. |
| One module of typed steps for old data | Holds for maps and roots, in `protocol/stored`. Two of S3's records still read an old layout by letting their last field be missing (`rules_if_any`, `if_there`), and older uploads are read in `s3` too. |
| One meaning for each word | Holds for *witness* and *set aside*. A *promise* is still both a disk's and one of P1 to P4, and the *journal* both a disk's log and this folder. The first of each is a stored file's name. *Base* has three meanings: a backup's, a delta's and a log's. *Mount* has two. |
| About 60 mutations | There are 83 for R1 to R23, and 11 others. |

**Three messages** had misled a reader of the manual. With four nodes down, `status` said that repair "cannot finish", though 8+4
data is repaired as soon as they are given up. It says that where eight fragments are left and no block is lost; the JSON is unchanged.
A gateway's death was reported in the words of TLS, as a missing `close_notify`. And etcd's members were named by the `http://`
URI beneath which TLS is added.
