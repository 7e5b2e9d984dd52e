# 1242. Fewer and larger batches, and one buffer for a write

**Problem.** A new GB cost the grid about 6 CPU s, 5,900 syncs and 53,000 context switches. The targets were 3.2, 3,000 and 15,000; 0.30 s for a
later night; and 2.8 for a restore with its client. **All are missed.**

## What was built

| Change | Why |
|---|---|
| A private stream's bundles end by their bytes, and fill one write | A write costs 12 disks two syncs, whatever it holds. |
| The pointer blocks of up to 400 MiB, or of 5 s, share a write | Each wave wrote a few KiB of them by itself. |
| No empty batch follows a bundle while a coordinator is heard | Heartbeats already report the last acknowledged batch, and the registry keeps it. A new leader asks for that. The empty batch still comes after 60 s, or after 0.3 s without a coordinator. |
| Fragments that bypass the journal are dropped from the page cache | Fresh pages were up to 19% of the profile. |
| A write is coded into one buffer with a row for each slot | A row is what its peer appends, so one copy and an allocation for each block are gone. |

## Measured

One `put` of 1 GiB on 16 local nodes with TLS, on a busy virtual machine with ext4, by turns. Each later night includes about 0.17 s of the idle grid.

| For a GB | Before | With the first four changes |
|---|---|---|
| New: the grid's CPU s | 5.6, 6.4 | 5.1, 5.3 |
| New: syncs; voluntary context switches | 5,890, 6,030; 53,000, 54,400 | 3,760, 3,710; 38,600, 39,200 |
| Later night: CPU s | 1.30, 0.88 | 1.08, 0.88 |
| Later night: syncs | 1,090, 960 | 690, 690 |

At a load average of over 100, one run each: new data took 7.5 before, 5.3 with those four, and 5.6 with the one buffer too. So **the buffer has shown
no gain**; [097](097-the-grids-cost-for-a-new-byte.md) had put its bound at 4.4%. A cold restore took the grid 2.1 to 2.2 with all three, and the client as much. Nothing
in the read path has changed.

Only the page cache was measured by itself, in a loop of appends of 370 KB with a sync each. In CPU s a GB: 2.09, 2.03 and 1.00 as it was; 0.65, 0.69 and 0.75
with `POSIX_FADV_DONTNEED`; 0.65, 0.60 and 0.65 with `O_DIRECT`, which needs alignment and a fallback, and so lost. The price is that a restore
straight after a backup is cold, which costs the grid 2.4 in place of 1.8. The other changes' own gains are not known.

## What is left in the profile of new data, before the one buffer

| Sockets, wake-ups and waiting | Syncs and file writes | Copies and the allocator | Decompressing, hashing and checksums | TLS and HTTP/2 | The rest, mostly tasks and bookkeeping |
|--:|--:|--:|--:|--:|--:|
| 26% | 18% | 15% | 12% | 7% | 22% |

A sync is nearly five context switches there, so 3,000 syncs alone would use up that target. The next steps are one sync for a batch, which needs the manifest to
lie in the container; requests in HTTP/2 frames of over 16 KiB; and sending a row without copying it into its message.

## Wrong guesses, and what was not built

- *Bundles of 8 MiB, however they compress.* Random data then made two writes to one leader, and in the simulator's overload tests a lone token took 16.4 and
  17.6 s, in place of 15.1 and 14.8. Bundles go by how the last one compressed.
- *A note to each peer ends the doubt.* That is still 12 messages, and a power cut loses it. The coordinator's record costs none. If no coordinator answers a new leader
  within 0.2 s, a batch of up to 60 s ago is reexamined, as one of the last 0.3 s always was.
- *One home for a small stream* was not built. Such a stream has no base, and finds its earlier leaves, and heals them, only because each lies at the home of its own hash.

## How stripes should be added

`Rows` is the place. A stripe is one payload over a write's blocks laid end to end, so its nine data rows are slices of the message and only the parity is computed.
`Encoded::row`, `Append` and the peers already deal in whole rows. A new variant of the block's record, at the end of its enum, then needs the stripe's
location, its parity and the block's range in it. Reads must verify by cells, and compaction must code partly dead stripes anew.
