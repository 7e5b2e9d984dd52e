# The S3 endpoint: its process, authentication and speed

*2027-01-04*

> **Partly overturned.** An amendment can no longer replace a version's metadata, and sets an annotation instead
> ([074](074-immutable-metadata.md)).

## One URL, and any node may die

An S3 tool is given one URL and has no way to move to another. `local up` writes that URL to `s3.env`, and whoever tests
a grid kills nodes while restic runs.

| Option | Why not |
|---|---|
| A port in every node, and `s3.env` names one | One kill in 16 ends the backup. Hashing and compressing for clients would also share a process with leaders, and a panic in an HTTP parser would abort a node. |
| All nodes on one port with `SO_REUSEPORT` | The URL survives a kill, but a frozen node swallows its share of connections, requests under way are lost, and it says nothing about real machines. |
| **A process of its own**, whose client moves between gateways | Chosen. |

The first two were weighed on paper only. On real machines the same `gridvault s3 run` goes on several nodes, behind a
balancer or a name, and the nodes' own memory is untouched by it.

`local ls --json` is documented to have three roles, and scripts kill, restart and damage all that it lists. A fourth
role could break them, and calling the endpoint a node would be worse. So the JSON leaves it out unless `--all` is
given, and what such scripts take for granted is made true: `local start` of anything also starts a stopped endpoint,
`local down` stops it, and it ends by itself when the grid's folder has been removed.

It speaks plain HTTP there. restic, rclone and botocore each have their own way to trust an authority, it listens only
on the loopback interface, and a signature does not reveal its secret. Anywhere else TLS is the default.

## Tokens

A signature is an HMAC, so the endpoint needs each token's secret, and it derives them from the key that every node has.
It then calls the grid as that token. The simpler way, one administrator's connection and checks in the endpoint, would
make every mistake there a hole. Only the endpoint's own records are written with more rights than the caller has, and
with its serial number, so that revocation and its quota of roots still apply.

Those records could have lain beside the objects, under the token's prefix. But then an `append` token could not clear
its parts away, every listing would have to skip them, and it could rewrite a bucket's settings and so make another's
next put destroy a version. They lie under a reserved prefix instead.

## What the core had to learn

Nothing of S3, but two general things.

- **A condition on the newest version**, judged where the record is applied. `If-Match` is checked against one version,
  and the root is taken only if that is still the newest. A refusal is remembered like a success: otherwise a late copy
  of a refused request could take effect after the key had been deleted.
- **Amendments**: an administrator may replace a version's metadata, and set a hold that, unlike a lock, can be lifted.
  Legal holds and governance mode kept in the endpoint alone would not have stopped `gridvault rm`. Making them plain
  locks would have stuck a user with a hundred years that S3 lets one undo.

## What `s3s` leaves open

Found by reading it, and closed in `crates/s3/src/http` and `body.rs`:

- Headers that a signature does not cover are honoured. With a presigned PUT, `x-amz-copy-source` would have copied any
  object that the signer can read.
- A chunk of an `aws-chunked` body is gathered whole, up to 4 GiB, and so is the file of a form.
- A chunked body that stops between two chunks looks complete.
- A version 2 signature in a header never expires.

Found by a test: with a trailer, botocore sends no `Content-Length`, and we refused every such upload. It does that only
over TLS, so the tests on the local endpoint had passed.

## Measured

`scripts/compare-s3 --gib 1 --files 2000` at 64c6393: 16 nodes with TLS and the tools on one quiet 32-core machine,
Debian's restic 0.14 and rclone 1.60 with their defaults. Seconds, as the median and the worst of three runs.

| | Wall | Worst | CPU: tool | endpoint | grid |
|---|---|---|---|---|---|
| restic backup | 4.41 | 4.46 | 33.2 | 4.1 | 12.7 |
| the same to a folder | 3.98 | 4.02 | 27.7 | | |
| restic restore | 2.63 | 2.65 | 5.7 | 1.2 | 3.7 |
| the same from a folder | 3.01 | 3.18 | 5.2 | | |
| rclone, 1 GiB up in parts of 5 MiB | 8.75 | 9.48 | 9.9 | 7.5 | 20.4 |
| the same, shifted | 6.08 | 6.49 | 10.6 | 5.3 | 10.1 |
| down | 3.03 | 3.12 | 5.7 | 2.5 | 3.3 |
| copied within the grid | 0.11 | 0.13 | 0.1 | 0.0 | 0.0 |
| 2,000 small files up, 4 at a time | 6.11 | 6.77 | 3.9 | 3.9 | 26.4 |
| down | 2.04 | 2.73 | 1.8 | 1.3 | 6.6 |

restic is about as fast as on a plain folder. In a profile of the endpoint taking data that the grid has, MD5 is 35% and
SHA-256 13%, both of which S3 demands, against 6% for cutting and BLAKE3. A small object costs the grid 13 ms of CPU,
for two batches on 12 peers each. That is the grid's price for any small backup, and the most to be gained is there.

With the default of 1 GiB, 400 readers of a 48 MiB object that never read, and then 400 writers that stalled after
20 MiB, took the endpoint to a peak of 801 MiB. Another token's put went through meanwhile. The same token's would have
waited, so small requests now have a share of their own, and an upload gets its room only once it has sent something.
