# `expire` brought a deleted object back

*2027-01-05*

**How it showed.** `expire --together` deleted a key's delete marker and kept the version under it, which was then
served again.

**Cause.** Markers and backups are kept by different rules, and locks by yet another.

**Fix.** Once all else is decided, `keep_hidden` keeps a marker above each key's newest remaining version, if there was
one. Markers are deleted last, and only if all other deletions have succeeded.

**Test.** `test_expire_brings_no_deleted_object_back`.

**Cost.** Some empty versions stay longer.
