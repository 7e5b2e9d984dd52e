# 1663. S3: request ids, the checksums of parts, and bodies without a length

**Parts' checksums** were dropped at completion, so a client could not check a download part by part. 10,000 of SHA-256 take 320 KB, and a root's
metadata has 8 KiB. A block of their own would have changed the object's tree, which must equal that of one `put`. A second key would have needed its own deletion,
locks and copying. So they lie at the end of the record if they fit, which covers 1,900 parts of CRC32, the default of Amazon's SDKs. Beyond that, an object has only
its whole checksum, as before.

**A body in HTTP chunks** was refused by `s3s` as it verified the signature. That pass is now shown an empty body, and the endpoint checks the signed hash
itself. Such a body reserves the memory of a large one. XML documents still need a length.

**Request ids** are random. Only failures of the server are logged by default, since anybody can be refused.
