# 1005. One cached reader of trees

Each range of a stream was walked from the top, and each batch of a hole fetched the same block of zeros. A directory's
restore makes a range of each run of files, and a mount will make one of each read.

`TreeReader` belongs to one version, and `get` and `verify` go through it. It keeps up to 4 MiB of verified blocks: the
pointer blocks, and the leaves that came twice in one job.

| Option | Verdict |
|---|---|
| One cache for the whole client | No. `verify` would vouch for blocks that it had read for another version, hours before. |
| Cache every leaf | No. A restore reads nearly all of them once, so they would only push the pointer blocks out. |
| An LRU crate | Those in use are hash maps, which the simulator bans. Two generations take 20 lines. |

The first few batches of a hole are in flight before its block is verified, and so still fetch it. Catalogs, splices and
a backup's base keep their own walks: each reads a block once, in another order.

A restore of a thin image of 40 GiB with 4 MiB of data costs the nodes 0.2 CPU seconds, where it took over 2 (one run, on a
busy machine).
