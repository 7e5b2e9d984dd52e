# 1820. The grid's CPU for a write

**Problem.** A new GB cost the grid 6.4 CPU s, and a later night 0.67 against a target of 0.30. One new stream ran at 490 MB/s, and had run at 583.
**All three are still missed.** The changes below gain a few per cent at most, which is within the noise of these runs.

All figures are for `put --whole` of 1 GiB on 16 local nodes with TLS, on a virtual machine with ext4 at a load of 40 to 90. Runs of one program took from 5.6 to 6.3 s a GB.

## What was changed

| Change | Its share of the profile, before and after | It costs |
|---|---|---|
| A message is a list of buffers. Blocks, rows and fragments go into TLS from where they lie. | Copies and page faults on the async threads: 7.7%, 5.3% | A call to the node itself still joins the parts. |
| A pool wakes the thread that fell idle last. | `futex`: 2.7%, 2.0% | |
| A daemon gives memory back after 10 s of rest, not 2. | Not timed. Later nights made up to 29,000 page faults, and as few as 100. | Memory is held for longer. |

Those are single profiles. The second also had the next two changes, and no link-time optimisation. So no change has a sound figure of its own.

## Built, and left out

With these two as well, a first GiB made 36,300 context switches in place of 41,800, and took 6.0 and 5.6 s a GB in place of 6.3.

- *A direct write does not wait 2 ms for other commits.* That spares each peer a wake-up. But two overload tests then failed. With a node cut off, the backups took 18.2 s against
  13.9 without the fault, where they had taken 17.3 against 14.3. We did not find out why.
- *An unfinished root at most every 2 s,* not 0.1 s (`LOOK_EVERY` in `client/put/keeper.rs`). Nine such roots were about 50 of a first GiB's 220 batches, some 7% of its cost
  by estimate. The tests of resuming passed. But seed 673 did not come to rest while blocks were lost, and two scenarios failed. Whether the change caused that is not known.

## What is left

| Of the grid's time, at 501cdfa5 | New | A later night |
|---|--:|--:|
| The kernel: syncs, the page cache and files | 22% | 22% |
| The kernel: sockets | 13% | 13% |
| The kernel: `epoll` and `futex` | 7% | 8% |
| Copies, the allocator and page faults | 16% | 17% |
| TLS and HTTP/2 | 9% | 8% |
| Decompressing, hashing and checksums | 12% | 8% |
| Tasks, bookkeeping and the rest, of which no function has 1.5% | 21% | 24% |

Half of the context switches are inside syncs, at four each. A later GiB is 30 batches, and only about 11 of them are full bundles. Most others are pointer blocks, of which each upper
level is a write of its own. The idle grid takes 0.05 s a second.

One append of 380 KB with its journal entry, in a loop that took the kinds in turn. Each figure is the median of three runs.

| | CPU µs | Why not |
|---|--:|---|
| As it is | 612 | Such appends are about 17% of a new GB. |
| `RWF_DONTCACHE` | 602 | No gain |
| Direct I/O for the whole pages; a journal written ahead with zeros | 537; 537 | 2% each, for a fallback or a new kind of torn end |
| `fallocate` ahead | 493 | 3%, for space that no length shows |
| All direct, padded to pages | 467 | 4%, for a new format |
| One sync | 403 | 6%, for a new format |

**Wrong guess:** a heap in huge pages. It took a first GiB's page faults from 85,000 to 10,000, and left its CPU time as it was.

Nothing in sight halves the cost. The largest single step is still to leave out the gateway ([097](097-the-grids-cost-for-a-new-byte.md)).

## The rate of one stream

The cause is **not proven**. The likeliest is in the client. A bundle has had about 7 MB since [1242](1242-fewer-and-larger-batches.md), and takes that much of the 18 MiB for compressed blocks
until it is compressed. So about half as many writes are in flight, and each takes longer over its three hops.

At a load of 200, the median of three runs was 232 MB/s as it is, 220 with 30 MiB for compressed blocks, 152 with a window of 66 MiB, and 198 with both. But 128ae735 made only 201 there, so
those runs do not show the loss at all. The client held 110, 123, 148 and 160 MiB. This has to be repeated on a quiet machine.
