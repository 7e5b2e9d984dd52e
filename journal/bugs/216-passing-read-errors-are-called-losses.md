# Passing read errors were called losses

*2027-01-05*

**How it showed.** For a few seconds, reads failed with ENOMEM on four nodes. Restores failed for good, with "the backup
is not whole", and the status counted lost blocks. A moment later all restored.

**The cause.** A fragment that could not be read was sent back empty, like a corrupt one, whatever the error. So its
holder counted as having answered, for a reader and for a repair.

**The fix.** A reply lists the fragments that it could not read, and their holder counts as silent (R11). Only two errors
are a verdict: a proven bad sector, and a file that has vanished from a disk that still answers. The leader is still told
to look into the file. A repair likewise does not count a previous owner as consulted if it could not read.

**The test.** `r11_a_read_error_that_may_pass_is_not_called_a_loss`, for a lack of memory and for two kinds of EIO.
`a_block_with_bad_sectors_under_four_fragments_is_called_lost` shows that a true loss is still named.

**The cost.** The peer protocol is 7. A restore that four unreadable disks keep from a block now fails only at its
timeout, with exit code 75. A client's read that meets a bad sector pays for the proof, which is some twenty more reads.
