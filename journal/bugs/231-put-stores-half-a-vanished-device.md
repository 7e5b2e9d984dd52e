# `put` stored half of a device that had gone

*2027-01-05*

**How it showed.** A block device shrank to nothing during `put --replace`, which stored 20 of 200 MiB, exited 0 and
deleted the good version.

**Cause.** The size to compare with came from `st_size`, which is 0 for a device.

**Fix.** `commands/steady.rs` seeks to the device's end before the first read, and every read must give exactly what
that size implies.

**Test.** `changing_sources::a_device_that_shrinks_while_it_is_read_is_not_stored`.

**Cost.** A device that grows during a `put` fails it too.
