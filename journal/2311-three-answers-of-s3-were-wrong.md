# 2311. Three answers of S3 were wrong

**Who found it.** Independent tests of the S3 endpoint and of the upgrade, and a comparison of the manual with the code.

## Part 1 was the whole object

The sizes of parts are dropped if they change over 128 times, and an object without them was taken for one of a single
part. So `partNumber=1` gave all of it, under the first part's checksum. That is 501 now, as a listing of such parts was
already. The sizes and checksums of 10,000 parts do not fit into a root's 8 KiB, and to keep them in the tree would end
deduplication with `put` at its top. Test: `an_object_whose_parts_were_not_kept_is_not_its_own_first_part`.

## The upgrade from 0.1.0 stranded open uploads

`part_digests` was added to a description as an optional last field. But a description is the first field of an upload's
record, where it ate the bytes of the next. The two old records are read with the old layout. Test:
`an_upload_that_the_first_release_began_is_read`, with bytes that 0.1.0 wrote.

## The region `US`

s3cmd signs for `US` by default, and `s3s` refuses a region with a capital letter. The region is signed, so it cannot be
respelled, and the library does not lend out its verifier. To take its refusal as proof of a right signature would rest
authentication on the text of an error. So the endpoint answers as AWS does, with `AuthorizationHeaderMalformed` and the
region to use, and s3cmd signs again. Test: `test_a_region_that_cannot_be_verified_is_answered_with_one_that_can`.

The library's other checks are those of AWS: names of buckets, keys of 1,024 bytes, and 15 minutes of skew.
