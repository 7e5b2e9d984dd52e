# Deleted objects displaced live ones in `expire`

*2027-01-05*

**How it showed.** Of four nightly objects in a bucket with versions, the last two were bad, and were deleted through
S3. `expire --together --keep-last 2` kept those two behind their markers, and deleted both good ones. The bucket was
then empty.

**Cause.** A delete marker took no backup's place, but the version that it hid did.

**Fix.** `expire` judges a series again without the keys whose newest version is a marker, and keeps what either
judgement keeps. Treating hidden versions as incomplete would have let markers displace them, and so have made a
mistaken deletion final.

**Test.** `test_a_deleted_object_takes_no_other_objects_place_in_expire`.

**Cost.** A series with deleted keys keeps up to twice as many backups.

Random histories of puts and deletions, through S3 and with `put`, found nothing else: no key showed another version
after `expire`. Nor did short pages lose or repeat an entry in any of the four listings.
