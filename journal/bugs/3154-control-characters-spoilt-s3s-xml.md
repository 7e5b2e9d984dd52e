# 3154. Control characters spoilt the XML of S3

**Found by** an independent test of the S3 endpoint. A key with a control character made replies that no parser reads, so it could not be uploaded in parts.

**Cause.** `s3s` writes such characters as they are. XML 1.0 cannot hold them, not even as `&#x7;`.

**Fix.** In a reply that only repeats the request's key, they become U+FFFD. Any other is refused with `InvalidArgument`, and the advice to list with `encoding-type=url`, as boto3
does by itself for objects. A substitute in a listing would name another key, and to refuse such keys would strand those that are stored.

**Test.** `test_a_key_that_xml_cannot_hold_spoils_no_document`.
