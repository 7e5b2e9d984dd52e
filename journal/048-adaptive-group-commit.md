# An adaptive interval for group commit

*2027-01-04*

> **Overturned.** The beat is gone ([103](103-removing-the-beat.md)).

## The problem

With 64 clients, the grid's CPU for a GB rose whenever a night was slow, so part of it went by the clock and not by the
bytes. Counting showed why: more than half of all batches were not on the beat. The top of each backup's tree, and each
deletion, was sent at once, and cost 12 syncs. Meanwhile one stream alone waited for a beat that had nobody to bring it.

## What was tried

In all of these, only a small backup and its deletion are sent at once. A node counts the streams that it has heard from
in 200 ms, which it tells apart by their blocks' origins. The variants are in ecd2e3a, chosen by `XB`.

16 nodes on 32 idle cores, three runs each, in turn. Later nights: MB/s, and the grid's CPU s/GB.

| Beat | 64 clients, 4 GiB | 8 clients, 3 GiB |
|---|---|---|
| Before (e2dec18) | 2971, 5964, 5818; 1.22, 0.93, 0.92 | 4107, 4697, 4950; 1.14, 0.98, 0.88 |
| 10 ms always (`c`) | 6014, 6119, 5901; 0.84, 0.82, 0.81 | 4651, 4897, 5067; 0.86, 0.77, 0.79 |
| 10 ms from 2 streams, 20 from 12 (`a`) | 5696, 5813, 6048; 0.79, 0.79, 0.76 | 5120, 5053, 5370; 0.82, 0.85, 0.77 |
| 10 from 2, 20 from 6, 40 from 12 | 5307, 5059, 5432; 0.77, 0.82, 0.72 | 4961, 4798, 5325; 0.81, 0.82, 0.72 |

| One stream | First night | Later nights |
|---|---|---|
| Before | 465, 487, 547; 11.5, 9.9, 8.5 | 1674, 1649, 1843; 1.59, 1.33, 1.18 |
| 10 ms | 485, 509, 539; 9.3, 8.3, 8.0 | 1653, 1963, 2034; 1.10, 0.89, 0.88 |
| None | 614, 582, 568; 10.7, 11.4, 10.6 | 1951, 1796, 2189; 1.10, 1.18, 1.00 |

## The choice

`a`, with no beat for a lone stream. Most of the gain is that of putting tops and deletions on the beat, which adds some
30 ms to the end of a large backup. A beat of 40 ms costs these short nights a tenth of their rate.

A lone stream is 15% faster on new data, for a quarter more of the CPU of a grid that has nothing else to do. Its
leaders all get the same write at once, so since df14f54 a disk waits 2 ms for their batches even without a beat. That
took away a third of the context switches (61, 74 and 86 thousand a GB before; 45, 35 and 62 after, on a busy machine).

## What bounds it now

For each GB of a later night with 64 clients there are about 1,800 queries to leaders, and as many writes and batches.
Over half of the grid's time is now outside the kernel, and no function of ours has 1% of it: each message wakes a
thread with a cold cache. Copying is 6%, the allocator 7%, TLS 6%, and decompressing and hashing 5%.

Asking for the leaves of several waves together would halve the queries. It needs a window that does not fit in 128 MiB,
and would save nothing on a large grid, where each address has a leader of its own. It was not built.
