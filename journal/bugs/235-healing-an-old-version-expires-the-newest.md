# Healing an old version expired the newest

*2027-01-05*

**How it showed.** `put --base-version 1` made night 1 the key's newest version, with today's date. `get` returned it,
and `expire` kept it in place of today's backup.

**Cause.** A put always wrote a root.

**Fix.** On the key's own versions, `--base-version` now only heals: it sends the blocks, writes no root, and exits 1
unless they make that very tree,
or one that reads the same. Such a stream is never treated as small, since a small one has no base, and a directory
is read in full.

**Test.** `failed_backups::healing_an_old_version_adds_no_new_one`.

**Cost.** The flag can no longer add a version on top of an older one of the same key. An incremental version of a
directory is laid out otherwise than a full read, so healing it exits 1
(but see [407](407-directory-versions-cannot-be-healed.md)).
