# 581. A read error at a restart cut off acknowledged fragments

**How it showed.** Found by reading. All nodes were killed just after a write, and four of them started short of memory. The
block, which had been acknowledged, was left with 8 fragments.

**Cause.** A mount reads the last direct write, and cuts it off if a crash has torn it. It took any failure to read for a
tear. A shortage can strike many nodes at once, and a start is when it is likeliest.

**Fix.** Only a wrong checksum or a proven bad sector counts as a tear. After any other error the disk is not mounted, as
after a failure to read a log (R11).

**Tests.** `r11_a_read_error_that_passes_does_not_make_a_direct_write_look_torn`, in `tools/sim/tests/disks.rs`, and the
theme `read-errors`.

**Cost.** Such a disk is away until it can be read. A node that can mount none of its disks exits, as it did before.
