# A restore ignored errors at `close`

*2027-01-05*

**How it showed.** On a file system that reports a full quota only at `close`, as NFS does, `restore` replaced a good
file by a short one and exited 0. So did `get >file`.

**Cause.** The descriptor was dropped, which discards that result.

**Fix.** A duplicate is closed and checked before the file gets its name, and at the end of a `get`.

**Test.** `odd_files::a_restore_fails_if_the_file_system_reports_an_error_only_at_close`.

**Cost.** Two more system calls for each file. Not measured.
