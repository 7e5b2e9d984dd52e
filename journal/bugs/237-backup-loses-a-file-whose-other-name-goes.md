# A backup lost a file whose other name went

*2027-01-05*

**How it showed.** The first of two hard links was deleted after the scan. The second was left out, and the backup was
incomplete.

**Cause.** Further names were given up if the first failed.

**Fix.** They are read in a further pass.

**Test.** `changing_sources::what_is_renamed_during_a_backup_is_stored_under_its_new_name`.

**Cost.** None.
