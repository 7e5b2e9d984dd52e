# 1561. Audit events that only a gateway sees

A deletion that a token's role forbids is the first sign of ransomware, and was not logged. An administrator could restore a tenant's
`shadow` without a trace. Neither reaches a leader's log.

| Option | Verdict |
|---|---|
| The command reports its reads | Whoever speaks the raw API would not. |
| Log lookups | `rm` and `lock` look up too, and a listing gives addresses without one. |
| **Log when blocks of another domain are read** | It cannot be avoided. The gateway remembers its last 256 lookups by administrators, to put a key to a top's address. |
| Refuse the read unless its entry is stored | A restore is needed most when nothing can be written. The read waits 1 s, and the gateway keeps trying for an hour. So an entry is lost if the gateway dies meanwhile. |

Any client can cause a refusal, so a gateway logs at most 100 keys for a token in ten minutes, and a leader takes none while a disk is full.

I expected the guard alone to do. But `rm`, `--replace`, `expire` and the S3 endpoint all refuse by themselves, and the grid never heard of
it. They send a deletion of version 0, which no key has.
