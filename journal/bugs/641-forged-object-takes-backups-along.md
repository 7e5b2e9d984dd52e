# A forged object took backups along

*2027-01-05*

**How it showed.** An `append` token wrote a version on top of a key's backups, with the metadata of an ordinary S3 object.
The next S3 put or delete of that key by a `write` token deleted all the backups, and answered with success.

**Cause.** An object's metadata says that it is alone under its key, which spares a listing
([154](154-s3-write-wipes-backup-history.md)). The endpoint believed that, and deleted *through* that version. But any
writer chooses its own metadata.

**Fix.** One version is deleted by its own number. A range is deleted only where a listing has shown what is in it.

**Test.** `a_version_that_falsely_says_it_is_alone_takes_no_backup_along` in `gridvault/tests/grid/s3.rs`.

**Cost.** None. Deleting such a forgery uncovers the backup under it, where a true object would leave a delete marker.
An `append` token can no longer write one ([740](740-append-token-takes-the-id-null.md)).
