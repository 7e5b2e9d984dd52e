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

**What is left.** Writes that change no times: to a block device, and through `mmap` to a page that is dirty already.
