# 687. A list of ETags was taken for one

**How it showed.** Found by a tester, on real processes. `If-Match: "x", "<the ETag>"` got 412, and `If-None-Match` with it 200.

**Cause.** `s3s` parses one ETag.

**Fix.** A list is refused with `NotImplemented`, as all is that the endpoint does not understand.

**Test.** `a_list_of_etags_is_refused_and_not_taken_for_one`.

**Cost.** A cache that sends such lists gets an error, where it got the whole object.

**Attacked.** A second tester found that the check also refused metadata whose name ends in `-match`, and missed a list in a
presigned query. It now names the four headers, and comes after the query's have been copied in.
