# `inspect` took a lack of descriptors for losses

*2027-01-05*

**How it showed.** With `ulimit -n 1024`, `inspect` found 395 of a perfect grid's 681 blocks, and called 44 unreadable.

**Cause.** Each disk kept 512 files open, and every read error was taken for a missing log or fragment.

**Fix.** It closes each file after reading from it, and raises its limit for the disks' locks. All reads pass through one
place, which notes their errors. After one that says nothing about the file it prints no count, and exits with 75 for a
shortage, or 1 for a lack of permission. Any other error is a complaint that names the disk.

**Test.** `inspecting::a_lack_of_descriptors_is_never_taken_for_a_loss`, with limits from 14 to 64.

**Cost.** One `open` for each read, and no prefetching (not measured).
