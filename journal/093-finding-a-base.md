# Finding a base: hints under the stems of a key

*2027-01-05*

## The problem

A backup is cheap only if it builds on last night's. Many people put the date in the key, and delete old keys at once,
so the key's own versions are not enough. Roots are spread by the hashes of their keys, and a listing asks every
supernode, which is the very cost that a base is meant to avoid. The hard case is 12,000 clients with one token, whose
keys differ only in digits: `host-00017/db-2027-01-04.sql` is as near to `host-00018/db-2027-01-04.sql` as to its own
last night, and on 1 January nearer.

## The options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Remember the last root on the client | A new container or a restored machine has no memory, and S3 clients have none at all. |
| Guess last night's key by date arithmetic | It fails for times of day, counters, and any night that was missed. |
| One stem without any digits, and a search for the nearest key in it | A fleet's hints all lie in one supernode, which no split can divide. "Nearest" needs to know which digits are the date, and the neighbours in sorted order are wrong for `2027-01-04/host-17`. |
| Note the key when the backup asks for its bases | Each failed attempt leaves a hint, and a few in a row displace the last good one. A question would also be a write, which a full grid refuses. |
| **Several stems for each key, noted when the root is written** | Chosen. |

A *stem* is the key without its times. Other numbers may count nights or name hosts, so up to four more stems each leave
out one of them. Each stem is a row of two keys, at the supernode of its own hash. So a host's row is overwritten every
night rather than added to, and a fleet's rows spread like its blocks. A stem without the host's number is shared by the
fleet, and is used only when no other finds anything: it gives a new clone another clone to start from.

A hint names a key and not a tree, so garbage collection need not know of hints, and the lookup that follows checks the
caller's domain as any other does. Hints keep only a stem's hash, so the patterns can change without a new format.

## What it costs

| Key | Calls to find the base | Calls to leave hints |
|---|--:|--:|
| `db`, with an earlier version | 1 | 0 |
| `host-17/db`, with an earlier version | 1 | 1 |
| `host-17/db-2027-01-04.sql` | 3 | 2 |
| At most | 21 | 5 |

A scenario in the simulator checks the 3 on one supernode and on 32. A unit test puts the hints of 12,000 hosts with one
token into a single supernode, and each finds its own last night on three nights across a new year.

## What it misses

- A key in which two numbers change that are not recognised as times, such as `12-31` with no year, on that one night.
- A key without a time that is reused in rotation, such as `slot-3`. It builds on its own older version.
- Backups under 2 MiB, and any night on which the stem's supernode was unavailable when the root was written.

`put --base` is the way out of the first two.
