# An S3 endpoint's connections were outside its memory

*2027-01-05*

**How it showed.** A connection that had put one object kept 161 KiB, and can be made to keep about half a MiB. One token
could have 2,048, and all 16,384, whatever `--memory` said. With 64 MiB, one token's half-sent heads took 176 MiB.

**Cause.** The limit on connections was a constant.

**Fix.** Connections get as much again as `--memory`, at half a MiB each, and one token three quarters of that. There are at
least 512. The same attack now gets 384 connections and 56 MiB.

**Test.** `connections_take_no_more_than_the_endpoints_memory...` in `s3/http/connections.rs`.

**Cost.** By default an endpoint has 2,048 connections, and one token 1,536. More get `SlowDown`, which names `--memory`.
