# A backup wrote a catalog that it refused to read

*2027-01-05*

**How it showed.** One inode had a time with over 10^9 nanoseconds. `backup --replace` exited 0, and no file could be
restored.

**Cause.** The writer made none of the reader's checks.

**Fix.** Such a time is clamped, with a warning. Before the stream is ended, the catalog goes through the reader's own
decoder and its limit on size.

**Test.** `failed_backups::a_time_that_cannot_be_does_not_cost_the_other_files`, and
`a_writer_refuses_the_catalogs_that_a_reader_would`. No test makes a catalog of 8 GiB.

**Cost.** The catalog is decoded once more. Not measured.
