# 1120. S3 read some requests otherwise than their clients meant them

**How it showed.** Requests whose answers from Amazon are on record were replayed against 128ae735. Two of the differences
destroy data with status 200:

- A `+` in `x-amz-copy-source` is a space to Amazon, and Go's and Java's form encoders write it so. We copied `a+b` for
  `a b`, and a client's move then deleted the original.
- Without `--dns-name`, a put to `web.s3.example.net/logs/today` overwrote and freed `today` in the bucket `logs`.

## Headers that the library misreads

`s3s` verifies the signature and parses the request in one call. It keeps the plus, refuses a `Content-Disposition` that is
not ASCII, and refuses a range that HTTP says to ignore. Those headers are signed, so they cannot be changed before the call.

| Option | Why not |
|---|---|
| Parse the copy's source again in each handler | Mends one of three; the others fail before any handler runs |
| Fork the library | A copy to keep up for three lines |
| Pass through `s3s` twice, only for such requests | A path that few requests take, and so few tests |
| **Pass through it twice, always** | Chosen: one service verifies, `http/verified.rs` respells, another parses |

A plus in the *path* needed nothing: the signature covers the decoded path, so a client that meant a space is refused.

## A host that may name a bucket

Refusing every dotted name that is not configured would stop each endpoint that is reached as `backup.example.net`. So a
request is refused only if its host's first label is another bucket of the token's domain. That takes a lookup and, since a
bucket needs no record, a listing. The median of 500 small `GET`s, three times each in turn, on a busy machine with a debug
build of 16 nodes, was 5.5, 6.7 and 7.7 ms by address, and 10.0, 13.8 and 13.9 ms by such a name. `--dns-name` spares it.
Remembering the answer for some seconds would too, but leaves a window; it was not built. The check cannot see a bucket that
does not exist, and does not look for one with a dot in its name.

## The smaller ones

| Was | Is | Cost |
|---|---|---|
| A copied part's ETag looked like an MD5, and was none | It is the MD5 | The range is read, unless it is all of an object whose MD5 is known |
| An empty `<Rule/>` removed the default retention | `MalformedXML` | |
| A null version was not named in a bucket with versioning | `x-amz-version-id: null` | Each read looks the bucket up, beside the object |
| `If-Modified-Since` in the future gave 304; `HEAD` of a part gave 200 | Ignored; 206 | |
| A conditional completion passed after a write since the upload began | 409 | A lookup when an upload begins, and a second format of its record |
| A link of version 2 could gain a `response-*` parameter from a file's name | Refused if it has two | Honest links with two look the same, and need version 4 |
| 501 for `x-purpose`, `metadata=true`, and a directive on an upload | Ignored, as by Amazon | |

**Tests.** `crates/gridvault/tests/s3`: `Names` in `test_refusals.py`, and one for each row.
