# Libraries for erasure coding, hashing and compression

*2027-01-04*

> **Partly overturned.** The index's entries are no longer in `imbl`'s maps, but in packed pages
> ([041](041-deduplication-index.md)).

The chunker, the peer transport and the etcd client have entries of their own.

## Erasure coding: rusty_erasure, pinned

The format is fixed (ISA-L's Cauchy matrix), so the crate can be changed. The candidates were `rusty_erasure` 0.4.3,
pure Rust and young, and ISA-L itself, which needs a C build or a system package. `reed-solomon-simd` was not tried: its
parity is another format, and each decode has a large fixed cost.

We encoded random columns of every length from 1 to 599, and of the four below, with both. **Every parity byte was the
same.** One core of an AMD EPYC, GB/s of original data, against Debian's ISA-L 2.30:

| Column, bytes | rusty_erasure encode | ISA-L encode | rusty_erasure, rebuilding 3 |
|---|---|---|---|
| 1,024 | 48.4 | 32.4 | 14.2 |
| 3,641 (a 32 KiB block) | **5.2** | 36.8 | 5.1 |
| 7,282 (a 64 KiB block) | **12.4** | 37.5 | 11.8 |
| 65,536 | 43.0 | 34.6 | 46.2 |

The surprise: it beats ISA-L on round lengths, which is what its own benchmarks use, and is up to seven times slower on
ours, which are never round. The time goes into the last few bytes, which it does without vectors.

Padding columns to 64 bytes would cost 1% of the disk. But each byte's parity stands alone, so `coding.rs` codes the
whole vectors, and then the last 64 bytes again, overlapping. That keeps the build free of C for this, and the format
free of padding. A test pins three parity bytes to what ISA-L gave.

## The rest, not measured against rivals

- **blake3** for addresses and receipts. The domain and the number of children go into the key, not in front of the
  data, so that a leaf stays aligned to BLAKE3's 1 KiB chunks.
- **zstd** at level 1, as borg is run in the comparison. The codec is named in each block's payload.
- **xxh3** for fragments and frames. They guard against disks, not against people; the address does that.
- **postcard** for files and peer messages: compact, and its wire format is specified. It has no optional fields, so any
  change to a stored type is a new format number.
- **imbl** for a supernode's state. See [the index](008-log-replication-and-snapshots.md).
- **tonic** with **protox** for the public API, so that no `protoc` is needed; **clap**, **tokio**, **tracing**.
