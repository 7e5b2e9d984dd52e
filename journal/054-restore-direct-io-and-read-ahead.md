# Restore speed: direct I/O on SSDs, and read-ahead on hard disks

*2027-01-04*

> **Partly overturned.** The read cache for SSDs and the longer read-ahead are gone
> ([096](096-one-way-to-read-a-disk.md)).

Two targets were missed: [CPU](038-restore-cpu.md), and [aged restores from hard
disks](039-restore-fragmentation.md). Both are closer, and **the first is still missed by a factor of two**.
[docs/performance.md](../docs/performance.md) has the alternating runs. Unless it says otherwise, a figure here is one
to three runs on a busy machine, for a `get` of 1 GiB straight after 30 nights. 82c8ee2 has the switches with which most
of them were taken.

## Past the kernel's cache

Half of the grid's time was in the disks' threads, and two thirds of that in `posix_fadvise`, filling the cache a page
at a time. In a small test, 256 KiB cost 0.86 CPU s a GB through the cache and 0.14 past it. A small direct read costs
32 µs alone, and 6 µs as one of 64 in a system call. But the stream has 75,000 stretches, and the disk makes 75,000
reads a second. So a peer reads extents past the cache, and keeps them on a small shelf.

| | Grid's CPU s/GB | MiB read |
|---|---|---|
| Through the cache, as before | 3.75 | |
| Through the cache, in huge pages (82c8ee2) | 3.8 to 4.5 | |
| A shelf of 256 × 64 KiB, one `io_uring` for the disk | 3.3 to 3.4 | |
| A ring for each thread, which wakes it once and not for each read | 2.9 to 3.3 | 2,570 |
| The same, dropping what is spent or unwanted and not the oldest | 3.1 to 3.2 | 1,810 to 2,050 |
| 512 × 32 KiB | 3.3 to 3.5 | 1,290 to 1,450 |
| **512 × 64 KiB** (0ca1406) | **2.6 to 2.9** | 1,400 to 1,450 |

The stream is 530 MB packed. **Wrong guess:** that the disks' share would all but vanish. Sixteen nodes on one device
contend for its queue, so that a read costs about 30 µs and not 6. On the quiet machine, and from rest, the grid went
only from 3.9 to 3.4.

Whether a disk seeks is learnt from how long its reads take, since this machine's SSD says that it rotates. A hard disk
pays for that with 16 reads, after 10 s and then ever more seldom.

What it costs, with the shelf of 256:

- One stream of 32 that had been written together came back at 510 MB/s, where through the cache it made 150. But **all
  32 at once made 770 where the cache made 1,060**, for the same CPU, since they read three times the bytes. Not mended.
- A restore no longer warms the cache for the next. What is in the cache already is still read from there.
- 32 MiB for each disk while it serves a restore, three times the reads, and two blocks of `unsafe`.

## The client and the gateway

On the quiet machine, six runs each, median:

| | MB/s | Grid | Client | Client's MiB |
|---|---|---|---|---|
| One gateway | 708 | 3.15 | 2.00 | 52 |
| **Three in turn** | 826 | 3.22 | 2.11 | 58 |
| and five batches on their way, not three | 882 | 3.27 | 2.23 | 76 |
| and batches of 24 MiB, not 12 | 786 | 2.88 | 2.15 | 84 |
| **and a heap in huge pages** | 860 | 3.13 | 2.01 | 62 |

Larger batches would need a larger reply in the API, and more batches would outgrow the window by which the S3 endpoint
counts its memory. Neither seemed worth that. Huge pages take four short restores from 2.6 to 2.3 in the client; in the
nodes they gained nothing. `get` also has one thread for its sockets now, writes a megabyte with each call, and starts a
file on its way to the disk as it goes.

Not built: leaving out the fragments' checksums, which are 1.4% of the grid's time and name the rotten slot, and
unpacking into one buffer, since the client's allocator is about 3% of its time.

## What is left

Of 5.6 s a GB, the client has 2.2: two fifths to unpack and hash, and a fifth each for the socket and the pipe. That
alone is four fifths of what borg takes. The grid's 3.4 is in nearly equal thirds: the gateway, the peers' sockets, and
their disks. No function has a tenth of it but `memmove`, in eight places. Clients that read from the peers would save
most of the gateway's third, and still miss; they would also need a way into every node.

## A frozen leader

It did stall a read, since locating was not hedged. Now a leader that is 200 ms late gets a ping, and if that goes
unanswered for 200 ms its peers are asked. With a node frozen in mid-restore, the longest stall was 0.92, 1.10, 1.20,
1.29 and 1.55 s, and is 0.29, 0.40, 0.40, 0.40 and 1.50 s. The last is what a frozen gateway takes to notice, and a long
restore now has three of those.

## Hard disks

The old figures were all taken after collection and regrouping. Straight after the last night a stream is spread over
all that 30 nights wrote, and `scripts/hard-disks` now measures that too. MB/s, with reads for each MiB, one run each:

| Straight after 30 nights | 4 clients | 64 clients |
|---|---|---|
| Extents of 256 KiB | 81 (15.3) | 22 (58.5) |
| Extents of 1 MiB, where several fragments are wanted | 71 (14.7) | 21 (54.1) |
| 256 KiB, every disk with an even share of the first nine slots | 103 (14.3) | 29 (55.7) |
| and one thread asking at a time | 117 (13.9) | 29 (54.9) |
| and 512 KiB | 155 (10.1) | 35 (45.1) |
| **or 1 MiB** | **160 (9.4)** | **39 (39.3)** |
| or 2 MiB | 151 (9.6) | 36 (40.9) |
| 1 MiB, and six batches on their way | 153 (9.7) | 41 (36.5) |

- **Longer extents gained nothing at first.** Two threads that ask for the same extent each get some of its pages, and
  the disk gets many small requests. A lock mended that.
- **Nine of twelve was uneven:** a disk had 6 to 11 of the slots that restores read. A new grid now deals them out
  evenly, which costs no decoding. Later moves take no heed of it.
- **Huge pages in the cache** (82c8ee2) halved the requests in a small test, and were a disaster on a grid: 213 reads
  for each MiB, nearly all of 4 KiB. We believe that ext4 reads a large page block by block if it is not in one piece on
  the disk.
- The throttle counts a MiB as two reads when its pages lie scattered, which a disk would not. So the later runs made
  28 MB/s and not 39. They read 1.6 to 3 times the bytes for one stream, which would cost a real disk something too.
- A request that wants one fragment of a container, as in a large grid, still reads 256 KiB. So the full-size model
  stands.

Aged is now 90% of fresh once collection has sorted each container, 62% where both are regrouped, and **43% straight
after the last night**. That last cannot be mended by reading: the stream lies scattered over nearly three times the
bytes. It would take regrouping during the night, which the night's own target cannot pay for.
