# 1840. One home for a small stream

**Problem.** A leaf that goes by its own hash costs 12 disks a batch, and a large grid merges none of those ([1600](1600-what-a-night-costs-240-processes.md)).
A counter in the client gave the writes and lookups that 256 supernodes get.

| Change (ce2eea8c, d3c66fbc) | Why it loses little sharing |
|---|---|
| A new stream of up to 4 MiB lies at the home of its least hash. One of over 1 MiB has a base. | The same data has the same home, and three more probes find an older head. |
| A hit spills leaves within an eighth of the stream so far, and at most 12 MiB. | Only a stream's first 96 MiB are affected. |
| In a stream of up to 32 MiB, a few new leaves are bundled if this series wrote their neighbours, and most other leaves. | A clone has found most of its leaves stored. |

Single runs of `bench night --clients 400 --size 2GiB --nights 4`, on 12 processes, before the limit of 32 MiB. Its clients have narrow windows, so none of its streams is small.
The first night therefore shows the second change by itself, and the later nights mostly the third. The first change was not measured.

| | First night: before | After | Three later nights: before | After |
|---|--:|--:|--:|--:|
| Writes of leaves | 14,525 | 1,267 | 5,176 | 1,934 |
| Of deltas; of pointer blocks | 0; 718 | 0; 580 | 782; 1,887 | 812; 1,735 |
| Lookups and reads | 19,397 | 7,101 | 11,420 | 8,417 |

The disk took 1,605 to 1,646 MB in four runs before, and 1,600 to 1,688 in three after. `night` with 3 and 64 clients, and `restore`, were within 1%.

## What went wrong

- *The third rule first held for streams of any length.* The first of six clones wrote their image, so it took every update for its own. In a replay against the fake grid, that cost
  3% more disk, and 13% with a secret. `bench` did not show it. With the rule off, as it is for their 96 MiB, no leaf was stored twice.
- *Sixteen clients that put the same 1.1 MB at once store 1.33 copies,* where they stored one. The cause has not been traced. A later put stores nothing.
- *Tests had relied on chance.* One needed six random bits to ruin one of two leaves, and two needed a few bundles to reach a certain supernode. A third expected a frozen
  `put` to fail, but its unfinished root can hold all that it has sent: in five such cases the version restored after `gc --audit`.
- *One test found a real delay.* A gateway that searched for blocks without a leader waited a second for each silent peer in turn.
- *In the simulator, slow sources at four times the load get 64 MB/s of hard disks' 72,* where 90% is asked. That test failed after this and other changes of the same hour, and it is not known which did it.

## Left

A backup of 5 MB still writes its leaves, its deltas, each level of its pointer blocks and its root in batches of their own. Shared updates still go leaf by leaf.
