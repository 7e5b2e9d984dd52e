# What an `append` token may protect

*2027-01-05*

## The problem

A reviewer showed that an `append` token could lock any version under its prefix, whoever wrote it, and put an S3 legal
hold on it. A legal hold has no end. So a stolen token could keep other machines' backups from expiring, and could get
round its `--longest-lock` altogether, at the cost to an administrator of one `release` for each key.

## The options

| Option | Why it lost, or won |
|---|---|
| Lock only in the request that writes the version | S3's clients set and lengthen retentions in a second call, with the same key. |
| Let a legal hold last `--longest-lock` | A hold that ends by itself is not what an S3 client was promised. |
| **Lock only the token's own versions, and let a legal hold take `write`** | Chosen. |

A version has always recorded its token, so no format changes. The grid checks a lock, and the S3 endpoint checks a
hold, since it amends with rights of its own. Everything that an `append` token can pin is now its own, and ends within
its `--longest-lock`. A `write` token can still set holds without an end, but it could as well delete.

The price: after a token is replaced, lengthening the locks of its versions takes `write`.
