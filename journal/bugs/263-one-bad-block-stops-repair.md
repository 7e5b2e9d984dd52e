# 263. One block that cannot be decoded stops the repair of its container

*Mended since: see [375](375-one-bad-block-stops-repair.md).*

**How it shows.** Of 12 nodes one is dead, so the term cannot write. Another gets a new disk, and two fragments of one
block have rotted. Ten minutes later the new disk has no block of that container, though all the others can be decoded.
The status is true meanwhile: `degraded`, with a margin of 1.

**Cause.** A fill installs a file only if it has every block that is not recorded as damaged. This block is not: the dead
owner may have its ninth fragment, and a read-only term can record nothing anyway.

**Why it is not fixed.** A survey takes a file's length to mean that it has all undamaged blocks. A file with a hole that
no record names would count in full after the next restart, so the margin would be too high, and every owner that is
merely late could cause such holes. A fix needs holes that the disk remembers. Until then, repair goes on once the dead
node is back or replaced.
