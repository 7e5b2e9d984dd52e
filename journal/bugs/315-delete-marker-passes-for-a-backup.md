# A delete marker passed for a backup

*2027-01-05*

**How it showed.** After a deletion through S3, `verify KEY` said that it was whole, and `lock KEY` locked the marker
and not the data.

**Cause.** Only `get` knew of markers.

**Fix.** `Scope::look_up` does not find a marker. Only `rm`, and `release` with `--version`, look further.

**Test.** `test_no_command_takes_a_delete_marker_for_a_backup`.

**Cost.** None.
