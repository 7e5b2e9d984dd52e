# A slow bad sector stalled a drain

*2027-01-05*

**How it showed.** A fragment of a lost block lay in a bad sector of a node that was being drained. Each read of it took 7 s to
fail. The drain never ended ([380](380-time-outs-at-full-size.md)).

**Cause.** A sector is proven bad by a dozen reads, and the new owner waits 20 s. Each try began the proof again. A drain must
hear what the previous owner has of a lost block (R20).

**Fix.** A previous owner remembers the result of a read that had to salvage, until the term ends, and answers the next try
from memory. It changes none of that slot's files meanwhile. A longer timeout would let a disk that hangs hold up repair.

**Test.** `a_drain_ends_though_…` in `tools/sim/tests/ailments.rs`.

**Cost.** About 16 MiB of memory at most for a disk that has such sectors.
