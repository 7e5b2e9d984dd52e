# An `append` token took the id `null`

*2027-01-05*

**How it showed.** An `append` token wrote a version on top of an S3 object, with the metadata of another one. A get of
version `null` then returned the forger's data in place of the object's. And where the forgery said that it was alone, a
put or a delete overlooked all that lay under it ([641](641-forged-object-takes-backups-along.md)), so a deleted key
showed an old object again.

**Cause.** The metadata says which id a version has, and the grid checked only that it was no delete marker.

**Fix.** A version that is not numbered needs the permission to delete, unless it is written on condition that its key is
absent. That is the only one that an endpoint ever writes for an `append` token.

**Test.** `an_append_token_can_neither_take_the_id_null...` in `gridvault/tests/grid/s3.rs`. The forger in the test of 641
now has a `write` token, and stands for the forgeries that are already stored.

**Cost.** An S3 endpoint of d86f5c5 or earlier writes `null` without that condition, so its `append` tokens' puts into
buckets without versioning are refused until it is upgraded too.

**What held,** by reading. A forged write order makes `expire` keep more, and a forged catalog counts as hollow. Holds in the
metadata are believed only as far as the grid holds the version. The records of buckets and uploads, and annotations, are
out of an `append` token's reach. To pass a forged object off as a completed upload, it must know each part's ETag.
