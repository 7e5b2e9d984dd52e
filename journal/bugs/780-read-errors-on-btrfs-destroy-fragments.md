# 780. Read errors that passed made nodes overwrite good fragments with zeros

**How it showed.** A tester found it, on real processes. Four Btrfs drives failed every read for some seconds, and went on
taking writes. A restore or a scrub met the errors. Afterwards every backup was lost for good, though no drive had harmed a
byte. The same happened on ext4 with `data=journal`. Idle Btrfs drives that died also stayed in the margin, in spite of
[712](712-idle-dead-drives-stay-in-the-margin.md).

**Cause.** There were two.

1. The read that shows whether a device works was answered by the page cache. Linux accepts `O_DIRECT` and reads from the
   cache all the same: Btrfs for a buffer that was never touched and for files of up to 2 KiB, such as `identity`, and ext4
   with `data=journal` always. So every sector that failed a read was "proven" bad.
2. A fill trusted that proof with the last copies. It replaced a file by one with zeros for its bad sectors, though it could
   not decode what had lain there. No proof can bear that: one drive of a volume may be away while another answers.

**Fix.**

1. Such a read counts only if the kernel has charged it to the thread. Otherwise the folder also evicts and reads a file of its
   own, which has no name and is too long to lie among the metadata (`crates/os/src/probe.rs`).
2. A fill that lacks a fragment no longer replaces a file just for its bad sectors. If it has something else to mend, it keeps
   the old file under a second name, `unread-…`, and reads the new one back. Later fills look there first. That file goes once
   a fill lacks nothing, or with its container. Mending in place was rejected: a write to part of a bad page fails the disk.

**Tests.** `r11_read_errors_that_pass_for_bad_sectors_destroy_nothing` and `r11_a_file_that_is_replaced_though_…`, in
`tools/sim/tests/terms/bad_sectors.rs`. They use a new fault, which no proof can tell from bad sectors, and so does the theme
`read-errors`. `r11_an_uncached_read_fails_once_the_device_does`, in `crates/os/tests/device.rs`, runs on ext4, XFS and Btrfs.
Previous owners needed no change, as `r20_disks_that_are_drained_while_…` shows.

**Cost.** 8 KiB on each disk. A bad sector under a lost block stays, and a container with one may be kept twice. Older
programs ignore an `unread-` file, so the format's number stays.

**Left.** What only an `unread-` file had came back with the owner's next fill, and so never after a move: see
[850](850-unread-files-are-stranded-by-a-move.md).
A mount still rested on the proof: see [782](782-logs-unreadable-at-a-mount.md) and
[783](783-journals-unreadable-at-a-mount.md).
A bad sector under the nameless file makes a disk on ext4 with `data=journal` seem to answer no reads until its node restarts.
