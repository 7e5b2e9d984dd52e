# Moves refilled disks that had been relieved

**How it showed.** A grid with one full disk moved the same slots back and forth for ever.

**Cause.** A move could fill a disk to 92%, but a disk may be full far sooner: if it is small, has much metadata, or shares
its file system. A full disk loses its slots, and the balancer moved them back.

**Fix.** Each disk reports what it may hold before it is full. Moves and stand-ins stop at 95% of that, and count a
slot's garbage and the headroom for its metadata. A sibling: splits that began together on full disks copied their
metadata until no checkpoint fitted. A split that does not fit now waits for the moves, and then goes alone.

**Tests.** `moves_do_not_refill…` and `r13_a_full_grid_splits…` in `tools/sim/tests/full.rs`.

**Cost.** Moves fill a disk of under 64 GiB to about 80% instead of 92%. Heartbeats are a few bytes longer, and the peer
protocol is at version 8.
