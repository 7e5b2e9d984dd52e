# A backup failed on a leased file

*2027-01-05*

**How it showed.** A file on which another process held a lease was left out, though the holder gave it up at once.

**Cause.** With `O_NONBLOCK`, `open` does not wait for that.

**Fix.** It is tried again for up to 60 s.

**Test.** `odd_files::a_file_with_a_lease_is_waited_for`.

**Cost.** A holder that does not answer stalls the backup until the kernel breaks its lease.
