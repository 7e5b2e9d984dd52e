# An allow-list for S3 operations and headers

*2027-01-05*

`s3s` routes by the subresources that it knows and skips the rest, and the endpoint refused only four families of
headers. So whatever S3 has gained since `s3s` was generated ran as the plain operation on the same path.

We called every operation of botocore 1.43.62 that the endpoint does not implement, 79 of 119, on a bucket with an
object and on an empty one, and compared the roots before and after.

| | At 5139007 | Now |
|---|---|---|
| Succeeded, and changed or deleted something | 4: `RenameObject`, `PutObjectAnnotation`, `DeleteObjectAnnotation`, `DeleteBucketMetadataConfiguration` | 0 |
| Succeeded with another operation's answer | 4 | 0 |
| `NotImplemented` on both buckets | 61 | 76 |

Of the other three, `GetBucketLifecycle` is the old name of an implemented operation, `WriteGetObjectResponse` is
refused for its path, and `UpdateObjectEncryption` needed arguments by hand. It used to replace the object with its XML,
and is now `NotImplemented` too.

## The options

| | Why not |
|---|---|
| A longer list of what is refused | It is wrong again with S3's next release, and fails by destroying data. |
| A newer `s3s` | It needs a newer Rust, and would fall behind in the same way. |
| Checking the parsed input for fields that nothing reads | What `s3s` does not know never reaches that input. |
| **An allow-list for each operation** | Chosen. Its price is that a harmless new header is refused until it is added. |

The list is checked after the signature, under the name that `s3s` gave the operation. A router of our own in front
could have disagreed with that of `s3s`.

## Headers in a query

They could have been refused, but boto3's URLs of version 2 and the JavaScript SDK's put them there unasked. They are
copied into the headers before `s3s` sees the request, so there is no second path that could forget one. Version 4 signs
the whole query, and version 2 signs exactly these as headers, so nothing can be added to a URL.

By default the JavaScript SDK signs the CRC32 of an empty body into a presigned PUT. That used to work, because the
checksum was ignored, and now gives `BadDigest`. An exception for that value would accept a checksum without checking
it.

## Checksums

The endpoint reads an XML document itself, verifies its digests and its elements, and then lets `s3s` read it again.
SHA-512, MD5 and the three XXHASH algorithms are refused and not implemented. `s3s` has no XML elements for them, so
they would have worked for one `PutObject` but not in parts, and awscli changes to parts at 8 MiB.

## What else was silently dropped

Each of these was found by reading `s3s`, and the request succeeded at 5139007.

- CDATA, so that `<Key>a<![CDATA[.tmp]]></Key>` deleted `a`; and unknown elements below a document's root.
- `Content-Range` on a PUT, and conditions that the operation does not have.
- A second trailer; a trailer beside a header; a part's checksum in a completion, if it had been stored with another.
- `aws-chunked` framing was stored as data, unless `x-amz-content-sha256` announced it too.

A copy of a directory backup loses the metadata that `restore` needs, and `aws s3 mv` then deletes the original. Such a
source is now refused.

## Clients that were tried

Debian's awscli, boto3, rclone and restic are in the tests. By hand, with the list in place: awscli 1.46.3 and its
boto3, the AWS Common Runtime, the JavaScript SDK, the C++ SDK within pyarrow, MinIO's Python client, obstore, s3cmd and
pgBackRest 2.45. Only the presigned PUT above failed. The Java and Go SDKs and Veeam were not run: `x-amz-te` is on the
list for Java's sake, from memory.

## A job that panics

The endpoint outlives a panic, but a waiter took a dropped job to mean that the process was ending, and waited for ever.
Catching the panic in the job would have hidden it from the simulator whenever nobody waited. Instead the channel's
sending half notices that a panic is dropping it, the waiter panics too, and the endpoint answers 500. We first mended
only `Host::compute`. The test showed that cutting had a channel of its own, which blamed the client's body, and a
search then found that checking a download had a third, which hung.
