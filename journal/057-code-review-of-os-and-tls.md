# Code review of the operating system layer, TLS and `unsafe`

*2027-01-04*

## The problem

The simulator fills the platform's traits with its own code, so no storm runs `crates/os` or `crates/tls`. They were
read once more against the contracts in `crates/platform`, and so was every `unsafe` block. Each fault below was first
shown by a test that failed. None had been seen on a running grid.

## Found

- **A handshake could wait for a minute and a half.** A waiting call nudges its connection, so that the kernel finds out
  if it is dead. But nudges queue behind the TLS handshake. If a frozen node's kernel had taken the first message and
  its machine then lost power, the caller had nothing in flight and waited for the keep-alive probe at 90 s. Until then
  every call on that lane joined the dead link, though the node was back. The handshake now has 10 s, which is what the
  other end's lobby gives it. A call may fail at any time, and callers treat that as they treat their own deadline, so
  no protocol is touched. We did not take the 5 s after which the kernel gives up: a busy machine that would still be
  let in should not be hung up on.
- **A rename between two links of one file does nothing,** says POSIX, and leaves both. A child of a split that shares
  its parent's run a second time does just that, so the draft stayed on the disk, uncounted, until the next start, and
  kept the run's blocks with it. The simulator copies where a real disk links.
- **A job that panicked took its thread from the pool for good.** Nodes abort on a panic, but the S3 endpoint carries
  on, and a command would have waited for ever for the job's result. The pool now keeps the thread, and a command ends.
- **The lobby broke ties by address.** With one stranger from each of 1,024 lower addresses, an honest caller was the
  very next to go. Now the oldest goes.

## The `unsafe` blocks

All were found sound; their comments now say more exactly why. For the heap in huge pages, which had had no review,
`strace` of a `get` shows the heap grown by 64 MiB and advised before the first thread starts, and 46 MiB of it were in
huge pages during a restore of 200 MiB. What each block gains is in [restores again](054-restore-direct-io-and-read-ahead.md) and
[the allocator](013-memory-allocator.md).
