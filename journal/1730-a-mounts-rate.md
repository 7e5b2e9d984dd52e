# 1730. A mount's rate against that of `get`

A large file should read through a mount at 70% of `get`'s rate. By hand, on a busy machine, three runs of six missed that.
`scripts/bench/mount` takes the two by turns, with a fresh mount each time, and compares every byte.

These runs are of c8cf75b0, at a load of about 200. Rounds of 128 MiB or less, which mostly time the start, gave 52 to 92%.

| Variant | Size | Stream | File in a directory |
|---|---|---|---|
| As it is | 1 GiB | 83, 71% | 87, 80% |
| As it is (the stream under `perf`) | 768 MiB | 76% | 83% |
| The mount's `read_ahead_kb` at 1,024, which only root can set | 1 GiB | 54, 55% | 74% |
| Two runtime threads, instead of one for each core | 1 GiB | 80, 78% | 77, 73% |

The guesses were that the kernel's requests are too small, and that the runtime's threads, which have half of the mount's CPU
time, wake one another. Neither variant gained, though at this load that proves little. The mount is unchanged.
