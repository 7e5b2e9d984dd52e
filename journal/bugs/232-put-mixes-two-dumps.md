# `put` mixed two dumps

*2027-01-05*

**How it showed.** The next dump overwrote the file during `put --replace`. The only version left was part of each.

**Cause.** Only the size was compared, and only after a short read.

**Fix.** `commands/steady.rs` compares size, mtime and ctime after every read, for full, sparse and so far empty files.
First it waits for a `write` that is under way, and for the clock's tick to pass. A file that is only deleted, or
renamed over, is stored.

**Test.** `changing_sources::a_dump_that_is_written_while_it_is_read_is_not_stored`.

**Cost.** An `fstat` for each piece (not measured), and 20 ms for a file that has just changed. `put` of a growing log
now fails, and so does one of a file that is renamed or has its mode changed meanwhile.

**Writes that change no times** were left at first: to a block device, and through `mmap` to a page that is dirty
already. A device's counters miss what is written beneath it, and an exclusive open keeps out only other exclusive opens.
So a device is read again before the root is written, and each piece's hash compared. So is a file, unless a read lease
proves that it had no writer at the start (`os/writers.rs`).

**Test.** `changing_sources::what_is_written_without_a_change_of_its_times_is_not_stored_as_a_mixture`.

**Cost.** Twice the reading, the second time on one thread (not measured), for devices, and for files that are open for
writing, another user's, or on tmpfs, an overlay, NFS or FUSE. `put` of a device that is being written to now fails.

**What is left.** Bytes that change and change back between their two readings.
